/** Installs the packed tarball, and compiles and runs the manual's examples with it. */

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { PACKAGE_DIRECTORY, readManualExamples, runProgram, startWorld } from "./cluster.js";

test("the manual's examples run with the packed tarball", async (context) => {
  const { sandbox } = await startWorld(context, 1);
  const options = { cwd: sandbox.directory };
  const packArguments = ["pack", "--silent", "--pack-destination", sandbox.directory];
  const tarball = await runProgram("npm", packArguments, { cwd: PACKAGE_DIRECTORY });
  writeFileSync(join(sandbox.directory, "package.json"), '{"type": "module"}');
  await runProgram("npm", ["install", "--offline", `./${tarball.stdout.trim()}`], options);

  const pages = ["typescript", "subscriptions"];
  for (const page of pages) {
    writeFileSync(
      join(sandbox.directory, `${page}.ts`),
      readManualExamples(`${page}.md`, "ts").join(""),
    );
  }
  const modules = join(PACKAGE_DIRECTORY, "node_modules");
  const flags = "--strict --target es2023 --module nodenext --types node --typeRoots".split(" ");
  const files = pages.map((page) => `${page}.ts`);
  await runProgram(
    join(modules, ".bin/tsc"),
    [...flags, join(modules, "@types"), ...files],
    options,
  );
  // The programs end by themselves, without `close`.
  const runExample = async (file: string) =>
    (await runProgram(process.execPath, [file], options)).stdout;
  assert.equal(
    await runExample("typescript.js"),
    readManualExamples("typescript.md", "text").join(""),
  );
  assert.equal(await runExample("subscriptions.js"), "2 4\n3 4\n");
});
