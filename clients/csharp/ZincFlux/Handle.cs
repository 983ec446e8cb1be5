namespace ZincFlux;

/// <summary>
/// Owns a native object without allocating: it names a pooled <see cref="SafeHandle"/> and one generation of it.
/// </summary>
/// <remarks>
/// Invariant: the pointer is used only under a <see cref="Lease"/>, and is freed once, after the last lease ends.
/// Closing starts a new generation, so every copy of a closed handle throws. The garbage collector cannot see
/// a span into native memory, so the finalizer never frees an object that has returned one.
/// </remarks>
internal readonly struct Handle
{
    private const int MaxPooledSlotCount = 4096;
    private const long GenerationIncrement = 1L << 20;
    private const long LeaseCountMask = GenerationIncrement - 1;

    private static readonly Stack<Slot> s_freeSlots = new();
    private static readonly Lock s_freeSlotsLock = new();

    private readonly Slot? _slot;
    private readonly long _generation;

    /// <param name="pointer">The native object.</param>
    /// <param name="free">Frees the object on <see cref="Dispose"/>, or after the last copy is collected.</param>
    /// <param name="isThreadSafe">Whether several threads may use the object at once.</param>
    public Handle(nint pointer, Action<nint> free, bool isThreadSafe)
    {
        lock (s_freeSlotsLock)
        {
            s_freeSlots.TryPop(out _slot);
        }
        _slot ??= new Slot();
        (_slot.Pointer, _slot.Free, _slot.IsThreadSafe) = (pointer, free, isThreadSafe);
        _slot.HasSpans = false;
        _generation = _slot.State;
    }

    public Lease Acquire()
    {
        long state = _generation;
        while (_slot is not null && (state & ~LeaseCountMask) == _generation)
        {
            if (state != _generation && !_slot.IsThreadSafe)
            {
                throw new InvalidOperationException("Another thread is using this object.");
            }
            long previousState = Interlocked.CompareExchange(ref _slot.State, state + 1, state);
            if (previousState == state)
            {
                return new Lease(_slot);
            }
            state = previousState;
        }
        throw CreateClosedException();
    }

    /// <summary>Closes the handle, and passes the ownership of its pointer to the caller.</summary>
    public nint TakePointer() => TryTakePointer(out nint pointer, out _) ? pointer : throw CreateClosedException();

    public void Dispose()
    {
        if (TryTakePointer(out nint pointer, out Action<nint>? free))
        {
            free?.Invoke(pointer);
        }
    }

    private bool TryTakePointer(out nint pointer, out Action<nint>? free)
    {
        (pointer, free) = (0, null);
        long state = _generation;
        while (_slot is not null && (state & ~LeaseCountMask) == _generation)
        {
            long previousState = Interlocked.CompareExchange(ref _slot.State, state + GenerationIncrement, state);
            if (previousState == state)
            {
                (pointer, free) = (_slot.Pointer, _slot.Free);
                RecycleSlot(_slot);
                return true;
            }
            state = previousState;
        }
        return false;
    }

    /// <summary>Waits for the calls on other threads, then returns the slot to the pool.</summary>
    private static void RecycleSlot(Slot slot)
    {
        SpinWait spinWait = default;
        while ((Volatile.Read(ref slot.State) & LeaseCountMask) != 0)
        {
            spinWait.SpinOnce();
        }
        slot.Pointer = 0;
        lock (s_freeSlotsLock)
        {
            if (s_freeSlots.Count < MaxPooledSlotCount && !slot.WasUnreachable)
            {
                s_freeSlots.Push(slot);
            }
        }
    }

    private static ObjectDisposedException CreateClosedException() =>
        new(null, "The object is committed, disposed or uninitialized.");

    /// <summary>Keeps the native object alive during one call.</summary>
    internal readonly ref struct Lease(Slot slot)
    {
        public nint Pointer => slot.Pointer;

        /// <summary>Records that the call returned a span, if <paramref name="status"/> is a success.</summary>
        public void RecordSpan(Status status) => slot.HasSpans |= status == Status.Ok;

        public void Dispose() => Interlocked.Decrement(ref slot.State);
    }

    internal sealed class Slot : SafeHandle
    {
        private readonly WeakReference<Slot> _self;

        /// <summary>The generation in the high bits, and the number of leases in the low bits.</summary>
        public long State;
        public Action<nint>? Free;
        public bool IsThreadSafe;
        public bool HasSpans;

        public Slot() : base(0, ownsHandle: true) => _self = new(this);

        /// <summary>
        /// Whether the slot's finalizer is queued, as when a finalizer of the host disposes of it. That would free
        /// the slot's next object.
        /// </summary>
        public bool WasUnreachable => !_self.TryGetTarget(out _);

        public nint Pointer
        {
            get => handle;
            set => handle = value;
        }

        public override bool IsInvalid => handle == 0;

        protected override bool ReleaseHandle()
        {
            Interlocked.Add(ref State, GenerationIncrement);
            if (!HasSpans)
            {
                Free?.Invoke(handle);
            }
            return true;
        }
    }
}
