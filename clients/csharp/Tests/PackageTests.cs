using System.Runtime.CompilerServices;
using TickBenchmark;
using ZincFlux;
using static GameServer.LakePhysics;

namespace Tests;

internal static class PackageTests
{
    private const uint TimeoutMs = 60_000;
    private const ulong InitialTotal = 1024 * 21_000_000UL;
    private static readonly Location s_account = Location.Account(7);

    public static void TicksAndCommandsAllocateNothing(EmbeddedLake lake)
    {
        Operation[] operations = [Operation.Source(s_account, Water, 1, "rain"), Operation.Put(s_account, "bag", new byte[2000])];
        long allocatedBytes = 0;
        for (int frame = 0; frame < 50; frame++)
        {
            long initialBytes = GC.GetAllocatedBytesForCurrentThread();
            lake.RunFrame();
            lake.WaitForEvents(EventKind.TickCommitted);
            ExecuteCommand(lake.Node, operations).Dispose();
            allocatedBytes += frame < 5 ? 0 : GC.GetAllocatedBytesForCurrentThread() - initialBytes;
        }
        Assert.Equal(0, allocatedBytes);

        var balances = new Balance[1];
        Assert.Equal(Verdict.Balanced, lake.Node.RunAudit(balances).Verdict);
        Assert.Equal(InitialTotal, balances[0].Cells.Value + balances[0].Escrow.Value);
        Assert.Equal(50U, balances[0].Accounts.Value);
    }

    public static void TickReadsItsOwnWrites(EmbeddedLake lake)
    {
        using Tick tick = lake.BeginTick(1);
        RegionView region = tick.GetRegion();
        Assert.Equal((1U, 1024U, 1UL, 60.0, 3), (region.Region, region.CellCount, region.Tick, region.TickHz, (int)region.LinkCount));
        Assert.Equal(Status.NotFound, tick.TryFindQuantity("ore", out _));
        Flux[] fluxes = [new() { From = 100, To = 101, Amount = ulong.MaxValue }];
        Assert.Equal(Status.Refused, Assert.Throws<ZincFluxException>(() => tick.ApplyFluxes(Water, fluxes)).Status);
        tick.ApplyLimitedFluxes(Water, fluxes);
        Assert.Equal(2_000_000UL, fluxes[0].Amount);
        tick.ApplySources(Water, "rain", firstCell: 100, [5, 6]);
        tick.ApplyDeferredSinks(Water, "evaporation", firstCell: 100, [1]);
        tick.ApplyRewindableSources(Water, "dew", firstCell: 100, [3, 2]);
        tick.ApplyRewindableSinks(Water, "seepage", firstCell: 100, [1, 1]);
        Assert.Equal((6UL, 4_000_007UL), (tick.GetCells(Water)[100], tick.GetCells(Water)[101]));

        tick.SetLinkBound(link: 0, Water, bound: 64);
        ulong[] amounts = [.. Enumerable.Repeat(10UL, tick.GetLink(0).PeerCells.Length)];
        SendSummary summary = tick.Send(link: 0, Water, amounts, new ulong[32]);
        Assert.Equal((64UL, true), (summary.AcceptedTotal, summary.IsThrottled));
        Assert.Equal(new Escrow { Units = 64, Capacity = 0, Bound = 64 }, tick.GetEscrow(link: 0, Water));
    }

    public static void CommandsCarryTextBytesAndKeys(EmbeddedLake lake)
    {
        const string stateKey = "épée 🗡";
        byte[] value = [.. Enumerable.Range(0, 40_000).Select(index => (byte)index)];
        var guid = Guid.CreateVersion7();
        var key = CommandKey.FromGuid(guid);
        Assert.Equal(guid, key.ToGuid());
        Assert.Equal(7, lake.Node.GenerateCommandKey().ToGuid().Version);
        Operation[] operations =
        [
            Operation.Move(Location.Cell(3), s_account, Water, 9),
            Operation.Sink(s_account, Water, 2, "thirst"),
            Operation.Put(s_account, stateKey, value, expectedVersion: 0),
        ];
        foreach (bool isDuplicate in (bool[])[false, true])
        {
            using Reply reply = ExecuteCommand(lake.Node, operations, key);
            CommandResult result = reply.GetCommandResult(0);
            Assert.Equal((Outcome.Applied, isDuplicate), (result.Outcome, result.IsDuplicate));
        }
        using Reply read = ExecuteCommand(lake.Node, [Operation.Get(s_account, stateKey)]);
        Assert.Equal(true, read.GetOutput(0, 0).Value.SequenceEqual(value));
        using Reply refusal = ExecuteCommand(lake.Node, [Operation.RequireAccount(7), Operation.Delete(s_account, stateKey, 0)]);
        Assert.Equal((Outcome.VersionMismatch, 1), (refusal.GetCommandResult(0).Outcome, (int)refusal.GetCommandResult(0).OperationIndex));

        using Tick tick = lake.BeginTick(0);
        var balances = new ulong[1];
        tick.GetBalances(7, balances);
        Assert.Equal(7UL, balances[0]);
        Assert.Equal(value.Length, tick.GetState(7, stateKey).Value.Length);
        Assert.Equal(0UL, tick.GetState(null, stateKey).Version);
    }

    public static void AccountsTradeTransferAndClose(EmbeddedLake lake)
    {
        static Assets SelectWater(ulong amount) => new() { Amounts = new[] { amount } };
        var sword = new Assets { Entries = new EntrySelector[] { new() { Key = "sword" } } };
        using Reply offers = ExecuteCommand(lake.Node,
        [
            Operation.Source(s_account, Water, 1, "rain"),
            Operation.Source(Location.Account(8), Water, 10, "rain"),
            Operation.Put(s_account, "sword", "iron"u8.ToArray()),
            Operation.Offer(7, offer: 1, toAccount: 8, give: sword, take: SelectWater(4)),
            Operation.Offer(7, offer: 2, toAccount: 8, give: SelectWater(1), take: SelectWater(2)),
            Operation.CancelOffer(7, offer: 2),
            Operation.Memo("two offers"),
        ]);
        offers.CheckApplied(0);
        using Reply buyer = lake.Node.ReadAccount(region: 0, 8);
        buyer.Wait(TimeoutMs);
        Assert.Equal((1UL, 7UL, Status.NotFound), (buyer.GetOffer(0).Id, buyer.GetOffer(0).FromAccount, buyer.TryGetOffer(1, out _)));
        OfferEntry entry = buyer.GetOfferEntry(0, 0);
        Assert.Equal(true, entry.Key.SequenceEqual("sword"u8) && entry.View.Value.SequenceEqual("iron"u8));

        Acceptance acceptance = new()
        {
            Offer = 1,
            Entries = new[] { new AcceptedEntry { Key = "sword", Value = "iron"u8.ToArray() } },
            Take = SelectWater(4),
        };
        using Reply refusal = ExecuteCommand(lake.Node, [Operation.AcceptOffer(8, fromAccount: 7, acceptance with { Take = SelectWater(3) })]);
        Assert.Equal(Outcome.OfferTermsMismatch, refusal.GetCommandResult(0).Outcome);
        using Reply trade = ExecuteCommand(lake.Node,
            [Operation.AcceptOffer(8, fromAccount: 7, acceptance), Operation.Transfer(7, 8, SelectWater(5)), Operation.CloseAccount(7)]);
        trade.CheckApplied(0);
        using Tick tick = lake.BeginTick(0);
        var balances = new ulong[1];
        tick.GetBalances(8, balances);
        Assert.Equal((11UL, 4, Status.NotFound), (balances[0], tick.GetState(8, "sword").Value.Length, tick.TryGetBalances(7, balances)));
    }

    public static void UnsafeArgumentsAreRefused(EmbeddedLake lake)
    {
        using Tick tick = lake.BeginTick(0);
        Assert.Throws<ArgumentOutOfRangeException>(() => tick.Send(0, Water, new ulong[32], new ulong[31]));
        Assert.Throws<ArgumentException>(() => tick.FindQuantity("water\0ed"));
        Assert.Throws<ArgumentException>(() => tick.FindQuantity("\ud800"));
        Assert.Equal(Status.InvalidArgument, tick.TryFindQuantity(null!, out _));
        Assert.Equal(true, Library.GetErrorMessage().Contains("name", StringComparison.Ordinal));
        Quantity[] quantities = [new() { Name = "ore", InitialCells = new ulong[3] }];
        var world = new World { ColumnCount = 1, RowCount = 1, RegionWidth = 2, RegionHeight = 2, Quantities = quantities };
        Assert.Throws<ArgumentException>(() => lake.Node.CreateWorld(world, TimeoutMs));
    }

    public static void EndedHandlesThrowEvenAfterTheirSlotIsReused(EmbeddedLake lake)
    {
        using Batch batch = lake.Node.BeginBatch();
        Tick endedTick = batch.BeginTick(0);
        endedTick.Commit();
        using Tick tick = batch.BeginTick(1);
        Assert.Throws<ObjectDisposedException>(() => endedTick.PublishHalo(Water));
        Assert.Throws<ObjectDisposedException>(() => endedTick.Commit());
        Assert.Throws<ObjectDisposedException>(() => default(Tick).PublishHalo(Water));
        endedTick.Dispose();
        Assert.Equal(1U, tick.GetRegion().Region);
        tick.RollBack();
        lake.Node.ShutDown();
        Assert.Throws<ObjectDisposedException>(lake.Node.CheckRunning);
        Assert.Equal(Status.NotLeader, batch.TryBeginTick(0, out _));
    }

    public static void CollectedTickIsRolledBack(EmbeddedLake lake)
    {
        LeakTick(lake);
        GC.Collect();
        GC.WaitForPendingFinalizers();
        using Tick tick = lake.BeginTick(0);
        Assert.Equal(1_000_000UL, tick.GetCells(Water)[0]);

        [MethodImpl(MethodImplOptions.NoInlining)]
        static void LeakTick(EmbeddedLake lake) => lake.BeginTick(0).ApplySources(Water, "rain", 0, [1]);
    }

    public static void SpansOutliveTheCollectionOfTheirReply(EmbeddedLake lake)
    {
        for (byte round = 1; round <= 10; round++)
        {
            byte[] value = [.. Enumerable.Repeat(round, 2000)];
            ExecuteCommand(lake.Node, [Operation.Put(s_account, "bag", value)]).Dispose();
            ReadOnlySpan<byte> span = LeakReply(lake);
            ExecuteCommand(lake.Node, [Operation.Delete(s_account, "bag")]).Dispose();
            GC.Collect();
            GC.WaitForPendingFinalizers();
            ExecuteCommand(lake.Node, [Operation.Put(s_account, "chest", new byte[value.Length])]).Dispose();
            Assert.Equal(true, span.SequenceEqual(value));
        }

        [MethodImpl(MethodImplOptions.NoInlining)]
        static ReadOnlySpan<byte> LeakReply(EmbeddedLake lake) =>
            ExecuteCommand(lake.Node, [Operation.Get(s_account, "bag")]).GetOutput(0, 0).Value;
    }

    public static void CollectedTickWithASpanStaysOpen(EmbeddedLake lake)
    {
        ReadOnlySpan<ulong> cells = LeakTick(lake);
        GC.Collect();
        GC.WaitForPendingFinalizers();
        using Batch batch = lake.Node.BeginBatch();
        Assert.Equal(false, batch.TryBeginTick(0, out _) == Status.Ok);
        Assert.Equal(1_000_000UL, cells[0]);

        [MethodImpl(MethodImplOptions.NoInlining)]
        static ReadOnlySpan<ulong> LeakTick(EmbeddedLake lake) => lake.BeginTick(0).GetCells(Water);
    }

    public static void DisposalInAFinalizerFreesNoOtherObject(EmbeddedLake lake)
    {
        List<Reply> laterReplies = [];
        LeakOwner(lake.Node, laterReplies);
        GC.Collect();
        GC.WaitForPendingFinalizers();
        using Reply reply = laterReplies[0];
        reply.Wait(30_000);

        [MethodImpl(MethodImplOptions.NoInlining)]
        static void LeakOwner(Node node, List<Reply> laterReplies)
        {
            // This empties the pool, whose safe handles may be reachable through earlier tests.
            List<Reply> replies = [.. Enumerable.Range(0, 100).Select(_ => node.ReadAccount(0, 1))];
            _ = new ReplyOwner(node, replies[^1], laterReplies);
            replies[..^1].ForEach(reply => reply.Dispose());
        }
    }

    public static void ConcurrentUseThrowsAndDisposalWaitsForTheCall(EmbeddedLake lake)
    {
        // The region answers no command while its tick is open.
        Tick tick = lake.BeginTick(0);
        Operation[] operations = [Operation.Source(Location.Cell(0), Water, 1, "rain")];
        Reply reply = lake.Node.SubmitCommands(0, [new() { Key = lake.Node.GenerateCommandKey(), Caller = "test", Operations = operations }]);
        Task<Status>[] waits = [Task.Run(() => reply.TryWait(TimeoutMs)), Task.Run(() => reply.TryWait(TimeoutMs))];
        int refusedIndex = Task.WaitAny(waits);
        Assert.Equal(typeof(InvalidOperationException), waits[refusedIndex].Exception?.InnerException?.GetType());
        Task disposal = Task.Run(reply.Dispose);
        Assert.Equal(false, disposal.Wait(millisecondsTimeout: 50));
        tick.Commit();
        Assert.Equal(Status.Ok, waits[1 - refusedIndex].Result);
        disposal.Wait();
    }

    private static Reply ExecuteCommand(Node node, Operation[] operations, CommandKey? key = null, uint region = 0)
    {
        var command = new Command { Key = key ?? node.GenerateCommandKey(), Caller = "test", Operations = operations };
        Reply reply = node.SubmitCommands(region, [command]);
        reply.Wait(TimeoutMs);
        return reply;
    }

    /// <summary>Its finalizer runs before that of its reply's safe handle, and then takes a pooled one.</summary>
    private sealed class ReplyOwner(Node node, Reply reply, List<Reply> laterReplies)
    {
        ~ReplyOwner()
        {
            reply.Dispose();
            laterReplies.Add(node.ReadAccount(0, 1));
        }
    }
}
