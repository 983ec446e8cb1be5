namespace ZincFlux;

/// <summary>
/// A reply that may not have arrived yet. One thread at a time may use it. Its getters fail with
/// <see cref="Status.Pending"/> until <see cref="TryWait"/> has returned another status.
/// </summary>
public readonly partial struct Reply : IDisposable
{
    private readonly Handle _handle;

    internal Reply(nint pointer) =>
        _handle = new(pointer, static reply => NativeMethods.zf_reply_free(reply), isThreadSafe: false);

    /// <summary>Frees the reply and the memory of its spans. A pending command may still take effect.</summary>
    public void Dispose() => _handle.Dispose();
}
