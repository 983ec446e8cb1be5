using GameServer;
using ZincFlux;

namespace TickBenchmark;

/// <summary>The example's world on one node, ticked frame by frame.</summary>
internal sealed class EmbeddedLake : IDisposable
{
    private const int TimeoutMs = 60_000;

    private readonly LakePhysics[] _regions = [.. Enumerable.Range(0, LakePhysics.RegionCount).Select(_ => new LakePhysics())];

    public EmbeddedLake(string worldId, string dataDirectory)
    {
        Node = Node.StartEmbedded(worldId, dataDirectory);
        LakePhysics.CreateLake(Node, nodeCount: 1);
        WaitForEvents(EventKind.RegionAcquired);
    }

    public Node Node { get; }

    public void RunFrame()
    {
        using Batch batch = Node.BeginBatch();
        for (uint region = 0; region < _regions.Length; region++)
        {
            using Tick tick = batch.BeginTick(region);
            _regions[region].RunTick(tick);
            tick.Commit();
        }
    }

    /// <summary>Waits for as many events of this kind as there are regions.</summary>
    public void WaitForEvents(EventKind kind)
    {
        long deadlineMs = Environment.TickCount64 + TimeoutMs;
        Span<HostEvent> events = stackalloc HostEvent[1];
        for (int eventCount = 0; eventCount < _regions.Length;)
        {
            if (Node.PollEvents(events) > 0)
            {
                eventCount += events[0].Kind == kind ? 1 : 0;
            }
            else if (Environment.TickCount64 < deadlineMs)
            {
                _ = SleepMicroseconds(100);
            }
            else
            {
                throw new TimeoutException($"{eventCount} events of kind {kind} arrived within {TimeoutMs} ms");
            }
        }
    }

    public Tick BeginTick(uint region)
    {
        using Batch batch = Node.BeginBatch();
        return batch.BeginTick(region);
    }

    public void Dispose()
    {
        Node.Dispose();
        Array.ForEach(_regions, region => region.Dispose());
    }

    // Thread.Sleep takes at least 1 ms, which would leave colder caches than the Rust and C++ benchmarks have.
    [System.Runtime.InteropServices.DllImport("libc", EntryPoint = "usleep")]
    private static extern int SleepMicroseconds(uint duration);
}
