using ZincFlux;

namespace GameServer;

/// <summary>Ticks the regions that the node leads.</summary>
internal sealed class RegionLoop(Node node, TimeSpan framePeriod)
{
    private readonly Dictionary<uint, Region> _regions = [];

    public bool HasAcquiredRegion { get; private set; }

    public void HandleEvents()
    {
        Span<HostEvent> events = stackalloc HostEvent[64];
        while (node.PollEvents(events) is > 0 and int eventCount)
        {
            foreach (HostEvent hostEvent in events[..eventCount])
            {
                HandleEvent(hostEvent);
            }
        }
    }

    public void RunDueTicks()
    {
        using Batch batch = node.BeginBatch();
        foreach ((uint id, Region region) in _regions)
        {
            region.DueTickCount = Math.Min(region.DueTickCount, 1) + region.TicksPerFrame;
            // After a failure, such as backpressure, the region is tried again in the next frame.
            if (region.DueTickCount >= 1 && batch.TryBeginTick(id, out Tick tick) == Status.Ok)
            {
                using (tick)
                {
                    region.Physics.RunTick(tick);
                    // It fails only if the leadership has ended, which an event reports.
                    _ = tick.TryCommit(out _);
                }
                region.DueTickCount--;
            }
        }
    }

    private void HandleEvent(in HostEvent hostEvent)
    {
        if (hostEvent.Kind is EventKind.RegionAcquired or EventKind.TickRateChanged)
        {
            Region region = _regions[hostEvent.Region] = _regions.GetValueOrDefault(hostEvent.Region) ?? new Region();
            region.TicksPerFrame = hostEvent.TickHz * framePeriod.TotalSeconds;
            HasAcquiredRegion = true;
        }
        else if (hostEvent.Kind == EventKind.RegionReleased && _regions.Remove(hostEvent.Region, out Region? region))
        {
            region.Physics.Dispose();
        }
    }

    private sealed class Region
    {
        public LakePhysics Physics { get; } = new();
        public double TicksPerFrame { get; set; }
        public double DueTickCount { get; set; }
    }
}
