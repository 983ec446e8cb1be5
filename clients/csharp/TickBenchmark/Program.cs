// Prints the median nanoseconds per tick of the lake, and the final units of region 0.

using System.Diagnostics;
using GameServer;
using TickBenchmark;
using ZincFlux;

if (args.Length != 3 || !int.TryParse(args[2], out int frameCount))
{
    Console.Error.WriteLine("usage: TickBenchmark WORLD_ID DATA_DIR FRAME_COUNT");
    return 2;
}
using var lake = new EmbeddedLake(args[0], args[1]);
var durations = new TimeSpan[frameCount];
foreach (ref TimeSpan duration in durations.AsSpan())
{
    long startTime = Stopwatch.GetTimestamp();
    lake.RunFrame();
    duration = Stopwatch.GetElapsedTime(startTime);
    lake.WaitForEvents(EventKind.TickCommitted);
}
Array.Sort(durations);
using Tick tick = lake.BeginTick(0);
ulong units = tick.GetCells(LakePhysics.Water).ToArray().Aggregate((sum, cell) => sum + cell);
Console.WriteLine($"{(long)durations[frameCount / 2].TotalNanoseconds / LakePhysics.RegionCount} {units}");
return 0;
