//! The change stream's connections, against a mock node.

use std::time::Duration;

use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use zinc_flux_client::api::ChangeQuery;
use zinc_flux_client::{ChangeStream, Client, ClientConfig};

/// Returns the node's end of a stream whose first line has been read.
async fn open_stream() -> (TcpListener, TcpStream, ChangeStream) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let client = Client::new(ClientConfig::new([url], "token")).unwrap();
    let mut stream = client.stream_changes(0, ChangeQuery::default());
    let ((socket, _), result) = tokio::join!(accept_stream(&listener), stream.read_change_set());
    result.unwrap();
    (listener, socket, stream)
}

/// Answers the next request with a first line, and returns the request's head.
async fn accept_stream(listener: &TcpListener) -> (TcpStream, String) {
    let mut socket = BufReader::new(listener.accept().await.unwrap().0);
    let mut head = String::new();
    while socket.read_line(&mut head).await.unwrap() > "\r\n".len() {}
    let response = format!("HTTP/1.1 200 OK\r\n\r\n{}", format_line("first"));
    socket.write_all(response.as_bytes()).await.unwrap();
    (socket.into_inner(), head)
}

fn format_line(cursor: &str) -> String {
    let commands = json!({"entries": [], "first_retained_sequence": 1, "last_sequence": 0});
    let changes = json!({
        "cursor": cursor, "tick": 0, "is_snapshot": false, "cells": {}, "commands": commands,
        "arrived_accounts": [],
    });
    format!("{changes}\n")
}

#[tokio::test]
async fn a_cancelled_read_keeps_its_connection() {
    let (listener, mut socket, mut stream) = open_stream().await;
    drop(listener);
    // The read is polled once and then dropped.
    tokio::select! {
        biased;
        result = stream.read_change_set() => panic!("the read returned {result:?}"),
        () = std::future::ready(()) => {}
    }
    let line = format_line("second");
    socket.write_all(line.as_bytes()).await.unwrap();
    assert_eq!(stream.read_change_set().await.unwrap().cursor, "second");
}

#[tokio::test]
async fn a_silent_stream_resumes_before_the_longest_timeout() {
    let (listener, _silent_socket, mut stream) = open_stream().await;
    let resumption = async { tokio::join!(accept_stream(&listener), stream.read_change_set()) };
    let ((_, head), result) = timeout(Duration::from_secs(9), resumption).await.unwrap();
    assert!(head.contains("cursor=first"), "{head}");
    result.unwrap();
}
