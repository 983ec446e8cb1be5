namespace ZincFlux;

/// <summary>A running node. Any number of threads may use it at once.</summary>
public sealed partial class Node : IDisposable
{
    private readonly Handle _handle;

    static Node() => Library.CheckAbiVersion();

    private Node(nint pointer) =>
        _handle = new(pointer, static node => _ = NativeMethods.zf_node_shut_down(node), isThreadSafe: true);

    /// <summary>
    /// Creates <paramref name="world"/>, and blocks until it runs or <paramref name="timeoutMs"/> passes. The same
    /// call resumes an interrupted creation. Call it only on an operator's request: a host that calls it on every
    /// start would replace a world whose disks are all missing.
    /// </summary>
    public unsafe void CreateWorld(in World world, uint timeoutMs)
    {
        UInt128 cellCount = (UInt128)world.ColumnCount * world.RowCount * world.RegionWidth * world.RegionHeight;
        // A copy, so that no other thread can replace an array after its check.
        World checkedWorld = world with { Quantities = world.Quantities.ToArray() };
        foreach (Quantity quantity in checkedWorld.Quantities.Span)
        {
            int length = quantity.InitialCells.Length;
            if (length != 0 && (UInt128)length != cellCount)
            {
                throw new ArgumentException(
                    $"InitialCells of {quantity.Name} has length {length}; expected 0 or {cellCount}.", nameof(world));
            }
        }
        using var lease = _handle.Acquire();
        using var arena = new Arena(stackalloc byte[Arena.StackByteCount]);
        ZfWorld* nativeWorld = arena.ConvertArray<World, ZfWorld>([checkedWorld]);
        NativeMethods.zf_node_create_world(lease.Pointer, nativeWorld, timeoutMs).ThrowIfFailed();
    }

    /// <summary>
    /// Waits for calls on other threads, hands the node's regions over within 10 s, and stops it.
    /// It throws if the node had failed.
    /// </summary>
    public void ShutDown() => NativeMethods.zf_node_shut_down(_handle.TakePointer()).ThrowIfFailed();

    /// <summary>Like <see cref="ShutDown"/>, but never throws.</summary>
    public void Dispose() => _handle.Dispose();
}
