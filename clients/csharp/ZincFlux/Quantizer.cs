namespace ZincFlux;

/// <summary>
/// Rounds an array of fluxes toward zero and carries each remainder to the next call, so that 0.3 units per tick
/// still flows. One thread at a time may use it.
/// </summary>
public sealed partial class Quantizer : IDisposable
{
    private readonly Handle _handle;

    private Quantizer(nint pointer) =>
        _handle = new(pointer, static quantizer => NativeMethods.zf_quantizer_free(quantizer), isThreadSafe: false);

    /// <summary>Frees the remainders.</summary>
    public void Dispose() => _handle.Dispose();
}
