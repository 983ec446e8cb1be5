//! Tests the header and the libraries as a C or C++ host uses them.

mod compiler;
mod game_server;

use std::path::Path;
use std::process::Command;

use compiler::{Linkage, compile_program, run_command};

#[test]
fn header_matches_source() {
    let crate_directory = Path::new(env!("CARGO_MANIFEST_DIR"));
    let config = cbindgen::Config::from_file(crate_directory.join("cbindgen.toml")).unwrap();
    let builder = cbindgen::Builder::new()
        .with_config(config)
        .with_src(crate_directory.join("src/lib.rs"));
    let mut expected_header = Vec::new();
    builder.generate().unwrap().write(&mut expected_header);
    let path = crate_directory.join("include/zinc_flux.h");
    if std::env::var_os("UPDATE_HEADER").is_some() {
        std::fs::write(&path, &expected_header).unwrap();
    }
    assert!(
        std::fs::read(&path).unwrap() == expected_header,
        "{path:?} is stale; run this test with UPDATE_HEADER=1"
    );
}

#[test]
fn c_program_uses_static_library() {
    let program = compile_program("tests/abi/api.c", Linkage::Static);
    let data_dir = tempfile::tempdir().unwrap();
    run_command(Command::new(program).arg(data_dir.path()));
}
