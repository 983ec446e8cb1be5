using System.Runtime.CompilerServices;
using System.Text;

namespace ZincFlux;

/// <summary>The C layout of an input that holds strings or arrays.</summary>
internal interface INativeInput<TInput, TSelf>
{
    static abstract TSelf Convert(in TInput input, ref Arena arena);
}

/// <summary>The unmanaged copies of one call's inputs: on the stack at first, then in native blocks.</summary>
internal unsafe ref struct Arena
{
    public const int StackByteCount = 512;
    private const int MinBlockByteCount = 16 << 10;
    private const int Alignment = 8;

    private byte* _position;
    private byte* _end;
    /// <summary>The latest native block. Each starts with the address of the previous one.</summary>
    private void** _block;

    /// <param name="stackBuffer">Memory from <c>stackalloc</c>.</param>
    public Arena(Span<byte> stackBuffer)
    {
        _position = (byte*)Unsafe.AsPointer(ref MemoryMarshal.GetReference(stackBuffer));
        _end = _position + stackBuffer.Length;
    }

    public byte* CopyString(string? text, [CallerArgumentExpression(nameof(text))] string? parameterName = null)
    {
        if (text is null)
        {
            return null;
        }
        int capacity = Encoding.UTF8.GetMaxByteCount(text.Length);
        byte* bytes = Allocate<byte>(capacity + 1);
        // Truncation or replacement would make two different keys equal.
        var status = System.Text.Unicode.Utf8.FromUtf16(
            text, new Span<byte>(bytes, capacity), out _, out int length, replaceInvalidSequences: false);
        if (status != System.Buffers.OperationStatus.Done || text.Contains('\0'))
        {
            throw new ArgumentException("The string contains U+0000 or an unpaired surrogate.", parameterName);
        }
        bytes[length] = 0;
        return bytes;
    }

    public T* CopyOptional<T>(T? value) where T : unmanaged => value is T present ? CopyArray([present]) : null;

    /// <summary>Returns null for an empty span.</summary>
    public T* CopyArray<T>(scoped ReadOnlySpan<T> values) where T : unmanaged
    {
        T* copy = Allocate<T>(values.Length);
        values.CopyTo(new Span<T>(copy, values.Length));
        return values.IsEmpty ? null : copy;
    }

    public TNative* ConvertArray<TInput, TNative>(scoped ReadOnlySpan<TInput> inputs)
        where TNative : unmanaged, INativeInput<TInput, TNative>
    {
        TNative* values = Allocate<TNative>(inputs.Length);
        for (int index = 0; index < inputs.Length; index++)
        {
            values[index] = TNative.Convert(inputs[index], ref this);
        }
        return values;
    }

    public void Dispose()
    {
        while (_block is not null)
        {
            void** block = _block;
            _block = (void**)*block;
            NativeMemory.Free(block);
        }
    }

    private T* Allocate<T>(int count) where T : unmanaged
    {
        long byteCount = (((long)count * sizeof(T)) + Alignment - 1) / Alignment * Alignment;
        if (byteCount > _end - _position)
        {
            long capacity = Math.Max(byteCount, MinBlockByteCount);
            var block = (void**)NativeMemory.Alloc((nuint)(Alignment + capacity));
            *block = _block;
            _block = block;
            _position = (byte*)block + Alignment;
            _end = _position + capacity;
        }
        _position += byteCount;
        return (T*)(_position - byteCount);
    }
}
