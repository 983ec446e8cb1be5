//! Tests the header and the libraries as a C or C++ host uses them.

mod compiler;
mod csharp;
mod game_server;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use compiler::{Linkage, compile_program, run_command};

fn check_generated_file(path: &Path, expected_contents: &[u8]) {
    if std::env::var_os("UPDATE_HEADER").is_some() {
        fs::write(path, expected_contents).unwrap();
    }
    assert!(
        fs::read(path).is_ok_and(|contents| contents == expected_contents),
        "{path:?} is stale; run this test with UPDATE_HEADER=1"
    );
}

fn list_csharp_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    paths
        .filter(|path| path.extension().is_some_and(|extension| extension == "cs"))
        .collect()
}

#[test]
fn header_and_csharp_binding_match_source() {
    let crate_directory = Path::new(env!("CARGO_MANIFEST_DIR"));
    let config = cbindgen::Config::from_file(crate_directory.join("cbindgen.toml")).unwrap();
    let builder = cbindgen::Builder::new()
        .with_config(config)
        .with_src(crate_directory.join("src/lib.rs"));
    let bindings = builder.generate().unwrap();
    let mut header = Vec::new();
    bindings.write(&mut header);
    check_generated_file(&crate_directory.join("include/zinc_flux.h"), &header);

    let package_directory = crate_directory.join("../../clients/csharp/ZincFlux");
    let handwritten_code: String = (list_csharp_files(&package_directory).iter())
        .map(|path| fs::read_to_string(path).unwrap())
        .collect();
    let output_directory = package_directory.join("Generated");
    let files = csharp::generate_files(&bindings, &handwritten_code);
    for (name, contents) in &files {
        check_generated_file(&output_directory.join(name), contents.as_bytes());
    }
    let file_count = list_csharp_files(&output_directory).len();
    assert_eq!(
        file_count,
        files.len(),
        "{output_directory:?} has an obsolete file"
    );
}

#[test]
fn c_program_uses_static_library() {
    let program = compile_program("tests/abi/api.c", Linkage::Static);
    let data_dir = tempfile::tempdir().unwrap();
    run_command(Command::new(program).arg(data_dir.path()));
}
