/** A node whose command stream answers as a test specifies. */

import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import type { Duplex } from "node:stream";
import type { TestContext } from "node:test";
import { ByteWriter, encodeUint32, MessageSplitter } from "../src/bytes.js";
import { Client, type ClientOptions } from "../src/index.js";
import { formatKey } from "../src/keys.js";

export interface ReceivedCommand {
  readonly region: number;
  readonly key: string;
  readonly socket: Duplex;
  sendResult(tick: number): void;
  sendProblem(status: number, code?: string): void;
}

export class FakeNode {
  url = "";
  readonly commands: ReceivedCommand[] = [];
  handleCommand: (command: ReceivedCommand) => void;

  constructor(handleCommand: (command: ReceivedCommand) => void) {
    this.handleCommand = handleCommand;
  }

  static async startNode(context: TestContext, handleCommand: (command: ReceivedCommand) => void) {
    const node = new FakeNode(handleCommand);
    const server = createServer((_, response) => response.writeHead(503).end());
    server.on("upgrade", (_, socket) => {
      context.after(() => socket.destroy());
      node.#serveStream(socket);
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    context.after(() => server.close().closeAllConnections());
    node.url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
    return node;
  }

  #serveStream(socket: Duplex): void {
    const splitter = new MessageSplitter();
    let commandCount = 0;
    socket.write("HTTP/1.1 101 Switching Protocols\r\nConnection: upgrade\r\nUpgrade: any\r\n\r\n");
    socket.on("error", () => {});
    socket.on("data", (chunk) => {
      for (const body of splitter.splitChunk(chunk)) {
        if (!body.hasBytes()) {
          socket.write(Buffer.alloc(4));
          continue;
        }
        const index = commandCount++;
        const command: ReceivedCommand = {
          region: body.readUint32(),
          key: formatKey(body.buffer.toString("latin1", body.skipBytes(16), body.offset)),
          socket,
          sendResult: (tick) => sendReply(socket, 0, index, encodeUint32(tick) + "\0".repeat(8)),
          sendProblem: (status, code = "test") =>
            sendReply(socket, 1, index, JSON.stringify({ status, code, detail: code })),
        };
        this.commands.push(command);
        this.handleCommand(command);
      }
    });
  }
}

export function sendReply(socket: Duplex, tag: number, index: number, rest: string): void {
  const writer = new ByteWriter();
  writer.writeByte(tag);
  writer.writeUint32("range count", 1);
  writer.writeUint64("index", index);
  writer.writeUint32("count", 1);
  const body = writer.copyBytes() + rest;
  socket.write(encodeUint32(body.length) + body, "latin1");
}

export function createClient(
  context: TestContext,
  nodes: FakeNode[],
  options?: Partial<ClientOptions>,
) {
  const client = new Client({ urls: nodes.map(({ url }) => url), token: "secret", ...options });
  context.after(() => client.close());
  return client;
}
