// Runs each public method of PackageTests on a new one-node world.

using System.Reflection;
using Tests;
using TickBenchmark;

int failureCount = 0;
foreach (MethodInfo test in typeof(PackageTests).GetMethods(BindingFlags.Public | BindingFlags.Static))
{
    DirectoryInfo dataDirectory = Directory.CreateTempSubdirectory("zinc-flux-csharp-");
    try
    {
        using var lake = new EmbeddedLake(Guid.NewGuid().ToString(), dataDirectory.FullName);
        test.Invoke(null, [lake]);
        Console.WriteLine($"ok {test.Name}");
    }
    catch (TargetInvocationException error)
    {
        Console.WriteLine($"FAILED {test.Name}: {error.InnerException}");
        failureCount++;
    }
    finally
    {
        dataDirectory.Delete(recursive: true);
    }
}
return Math.Sign(failureCount);
