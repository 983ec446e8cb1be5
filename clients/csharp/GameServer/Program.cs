// A game server with its own 60 Hz loop: one node of the lake, and one player who collects water.

using System.Diagnostics;
using System.Runtime.InteropServices;
using GameServer;
using ZincFlux;

bool isRemoteHost = args is ["--connect", ..];
args = isRemoteHost ? args[1..] : args;
uint nodeCount = 0;
if (args is not ([_, _] or [_, _, "--create", _])
    || !ulong.TryParse(args[1], out ulong account)
    || (args.Length == 4 && !uint.TryParse(args[3], out nodeCount)))
{
    Console.Error.WriteLine("usage: GameServer (NODE_CONFIG | --connect HOST_CONFIG) ACCOUNT [--create NODE_COUNT]");
    return 2;
}

using var shutdown = new CancellationTokenSource();
using var interrupt = PosixSignalRegistration.Create(PosixSignal.SIGINT, RequestShutdown);
using var termination = PosixSignalRegistration.Create(PosixSignal.SIGTERM, RequestShutdown);
try
{
    Library.EnableLogging("warn");
    using Node node = isRemoteHost ? Node.Connect(args[0]) : Node.Start(args[0]);
    RunFrames(node, args.Length == 4 ? Task.Run(() => LakePhysics.CreateLake(node, nodeCount)) : Task.CompletedTask);
    node.ShutDown();
    return 0;
}
catch (ZincFluxException error)
{
    Console.Error.WriteLine($"GameServer: {error.Message}");
    return 1;
}

void RequestShutdown(PosixSignalContext context)
{
    context.Cancel = true;
    shutdown.Cancel();
}

void RunFrames(Node node, Task creation)
{
    var framePeriod = TimeSpan.FromSeconds(1.0 / 60);
    var regionLoop = new RegionLoop(node, framePeriod);
    using var player = new Player(node, account);
    var clock = Stopwatch.StartNew();
    for (TimeSpan frameTime = default; !shutdown.IsCancellationRequested;)
    {
        node.CheckRunning();
        if (creation.IsFaulted)
        {
            creation.GetAwaiter().GetResult();
        }
        regionLoop.HandleEvents();
        if (regionLoop.HasAcquiredRegion)
        {
            player.RunFrame();
        }
        regionLoop.RunDueTicks();
        TimeSpan now = clock.Elapsed;
        frameTime = frameTime + framePeriod > now ? frameTime + framePeriod : now;
        Thread.Sleep(frameTime - now);
    }
}
