namespace ZincFlux;

/// <summary>
/// Ticks that share one sync and one write per peer. Use one batch per frame. Any number of threads may use it at once.
/// </summary>
public readonly partial struct Batch : IDisposable
{
    private readonly Handle _handle;

    internal Batch(nint pointer) =>
        _handle = new(pointer, static batch => _ = NativeMethods.zf_batch_end(batch), isThreadSafe: true);

    /// <summary>Replicates the committed ticks. A tick that is still open stays valid.</summary>
    public void Dispose() => _handle.Dispose();
}

/// <summary>
/// One open tick of one region. One thread at a time may use it. Its spans point into native memory, and must not
/// be used after its next write or its end.
/// </summary>
public readonly partial struct Tick : IDisposable
{
    private readonly Handle _handle;

    internal Tick(nint pointer) =>
        _handle = new(pointer, static tick => _ = NativeMethods.zf_tick_roll_back(tick, true), isThreadSafe: false);

    /// <summary>
    /// Proposes the tick and ends it. It returns before the tick is durable; an event with the same ID reports the outcome.
    /// </summary>
    public CommitId Commit()
    {
        TryCommit(out CommitId commitId).ThrowIfFailed();
        return commitId;
    }

    /// <summary>Like <see cref="Commit"/>, but returns the status instead of throwing it.</summary>
    public unsafe Status TryCommit(out CommitId commitId)
    {
        CommitId output = default;
        Status status = NativeMethods.zf_tick_commit(_handle.TakePointer(), &output);
        commitId = output;
        return status;
    }

    /// <summary>Reverts the tick and ends it, without counting a physics failure.</summary>
    public void RollBack() => NativeMethods.zf_tick_roll_back(_handle.TakePointer(), false).ThrowIfFailed();

    /// <summary>Reverts a tick that is still open, as a physics failure. Repeated failures pause the region.</summary>
    public void Dispose() => _handle.Dispose();
}
