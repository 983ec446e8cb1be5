using System.Runtime.CompilerServices;

[assembly: DisableRuntimeMarshalling]
[module: SkipLocalsInit]

namespace ZincFlux;

/// <summary>The functions that need no node.</summary>
public static partial class Library
{
    /// <summary>Returns the message of this thread's latest failed call.</summary>
    public static unsafe string GetErrorMessage() =>
        Marshal.PtrToStringUTF8((nint)NativeMethods.zf_get_error_message()) ?? "";

    /// <summary>Throws a <see cref="ZincFluxException"/> unless the status of the preceding call is <see cref="Status.Ok"/>.</summary>
    public static void ThrowIfFailed(this Status status)
    {
        if (status != Status.Ok)
        {
            ThrowException(status);
        }

        // A separate function, so that the check is inlined.
        static void ThrowException(Status status) => throw new ZincFluxException(status, GetErrorMessage());
    }

    internal static void CheckAbiVersion()
    {
        uint version = NativeMethods.zf_get_abi_version();
        if (version != Constants.AbiVersion)
        {
            throw new ZincFluxException(
                Status.StartFailed,
                $"{NativeMethods.LibraryName} has ABI version {version}; expected {Constants.AbiVersion}");
        }
    }
}

/// <summary>A call returned a status other than <see cref="Status.Ok"/>.</summary>
public sealed class ZincFluxException(Status status, string message) : Exception(message)
{
    /// <summary>The kind of the failure, which tells whether to retry.</summary>
    public Status Status { get; } = status;
}

internal static partial class NativeMethods
{
    internal const string LibraryName = "zinc_flux_ffi";
}
