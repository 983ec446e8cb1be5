//! Starts, controls and stops a node.

use std::collections::VecDeque;
use std::ffi::c_char;
use std::mem::MaybeUninit;
use std::sync::{Arc, Mutex};

use tracing_subscriber::EnvFilter;
use zinc_flux::{
    HostConfig, HostEvent, Node, NodeConfig, NodeId, RegionId, RemoteHost, StartError,
};

use crate::arguments::{borrow_text, require_pointer};
use crate::status::{CallResult, Failure, ZfStatus, run_call};

/// A running node or remote host. Any number of threads may use it at once, except during `zf_node_shut_down`.
pub struct ZfNode {
    pub(crate) node: Node,
    /// Events that did not fit the host's buffer.
    pub(crate) pending_events: Mutex<VecDeque<HostEvent>>,
    /// Its weak references tell ticks and replies, without a lock, whether the node still exists.
    pub(crate) lifetime_marker: Arc<()>,
}

/// Without this, a write to the socket of a peer that has crashed would end a C host.
#[cfg(unix)]
fn ignore_unhandled_sigpipe() {
    // SAFETY: a zeroed `sigaction` is valid, and neither call installs a handler.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(libc::SIGPIPE, std::ptr::null(), &mut action);
        if action.sa_sigaction == libc::SIG_DFL {
            libc::signal(libc::SIGPIPE, libc::SIG_IGN);
        }
    }
}

fn create_node(
    start: impl FnOnce() -> Result<Node, StartError>,
    output: Option<&mut MaybeUninit<Box<ZfNode>>>,
) -> CallResult {
    let output = require_pointer("node", output)?;
    #[cfg(unix)]
    ignore_unhandled_sigpipe();
    let node = start().map_err(|error| Failure::new(ZfStatus::StartFailed, error))?;
    output.write(Box::new(ZfNode {
        node,
        pending_events: Mutex::default(),
        lifetime_marker: Arc::default(),
    }));
    Ok(())
}

pub(crate) fn call_node(node: Option<&ZfNode>, call: impl FnOnce(&Node) -> CallResult) -> ZfStatus {
    run_call(|| call(&require_pointer("node", node)?.node))
}

/// Sends the library's log to standard error. `filter` is a level such as "info", or a list such as
/// "warn,zinc_flux=debug". A second call is refused.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn zf_enable_logging(filter: *const c_char) -> ZfStatus {
    run_call(|| {
        // SAFETY: the crate's pointer contract.
        let text = unsafe { borrow_text("filter", filter) }?;
        let filter = EnvFilter::try_new(text)
            .map_err(|error| Failure::from_invalid(format!("filter {text:?}: {error}")))?;
        // The node logs while it holds its lock, so a thread writes the lines until the process ends.
        let (writer, guard) = tracing_appender::non_blocking(std::io::stderr());
        tracing_subscriber::fmt()
            .with_env_filter(filter)
            .with_writer(writer)
            .with_ansi(false)
            .log_internal_errors(false)
            .try_init()
            .map(|()| std::mem::forget(guard))
            .map_err(|error| Failure::new(ZfStatus::Refused, error))
    })
}

/// Starts a node from its TOML configuration file. It blocks while the data directory is recovered.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn zf_node_start(
    config_path: *const c_char,
    node: Option<&mut MaybeUninit<Box<ZfNode>>>,
) -> ZfStatus {
    run_call(|| {
        // SAFETY: the crate's pointer contract.
        let path = unsafe { borrow_text("config_path", config_path) }?;
        let config = NodeConfig::load(path).map_err(Failure::from_invalid)?;
        create_node(|| Node::start(config), node)
    })
}

/// Starts the only node of a world, without sockets. `world_id` is a UUID that the host chooses;
/// the same `world_id` and `data_dir` resume the world.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn zf_node_start_embedded(
    world_id: *const c_char,
    data_dir: *const c_char,
    node: Option<&mut MaybeUninit<Box<ZfNode>>>,
) -> ZfStatus {
    run_call(|| {
        // SAFETY: the crate's pointer contract.
        let (world_id, data_dir) = unsafe {
            (
                borrow_text("world_id", world_id)?,
                borrow_text("data_dir", data_dir)?,
            )
        };
        let world_id = (world_id.parse())
            .map_err(|error| Failure::from_invalid(format!("world_id {error}")))?;
        create_node(
            || Node::start(NodeConfig::new(world_id, NodeId(0), data_dir)),
            node,
        )
    })
}

/// Starts a remote host from its TOML configuration file, whose keys the variables `ZINC_FLUX_HOST_*`
/// override. It blocks until a storage node accepts the host. Every other function works as on a node.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn zf_node_connect(
    config_path: *const c_char,
    node: Option<&mut MaybeUninit<Box<ZfNode>>>,
) -> ZfStatus {
    run_call(|| {
        // SAFETY: the crate's pointer contract.
        let path = unsafe { borrow_text("config_path", config_path) }?;
        let config = HostConfig::load(path).map_err(Failure::from_invalid)?;
        create_node(|| RemoteHost::connect(config).map(Node::from), node)
    })
}

/// Like `zf_node_connect`, with the settings of the variables `ZINC_FLUX_HOST_*` alone.
#[unsafe(no_mangle)]
pub extern "C" fn zf_node_connect_from_environment(
    node: Option<&mut MaybeUninit<Box<ZfNode>>>,
) -> ZfStatus {
    run_call(|| {
        let config = HostConfig::from_environment().map_err(Failure::from_invalid)?;
        create_node(|| RemoteHost::connect(config).map(Node::from), node)
    })
}

/// Hands the node's regions over, stops it and frees it. It blocks for up to 10 s, and returns
/// `ZF_STATUS_STOPPED` if the node had failed. NULL is ignored. Other handles must still be freed.
#[unsafe(no_mangle)]
pub extern "C" fn zf_node_shut_down(node: Option<Box<ZfNode>>) -> ZfStatus {
    run_call(|| {
        node.map_or(Ok(()), |node| node.node.shut_down())
            .map_err(|failure| Failure::new(ZfStatus::Stopped, failure))
    })
}

/// Returns `ZF_STATUS_STOPPED` if the node has stopped by itself, as after a failed disk write.
/// The host should then exit, so that its supervisor restarts it.
#[unsafe(no_mangle)]
pub extern "C" fn zf_node_check_running(node: Option<&ZfNode>) -> ZfStatus {
    call_node(node, |node| match node.get_failure() {
        Some(failure) => Err(Failure::new(ZfStatus::Stopped, failure)),
        None => Ok(()),
    })
}

/// Declares whether the host could tick `region` now, for example with its terrain loaded.
#[unsafe(no_mangle)]
pub extern "C" fn zf_node_set_region_ready(
    node: Option<&ZfNode>,
    region: u32,
    is_ready: bool,
) -> ZfStatus {
    call_node(node, |node| {
        node.set_region_ready(RegionId(region), is_ready);
        Ok(())
    })
}

/// Writes the seconds to add to the start time of all later frames, so that the node ticks together
/// with its replica set and saves a sync per frame. The value is usually 0 and may be negative. Each shift
/// is reported once, and ignoring it only costs CPU.
#[unsafe(no_mangle)]
pub extern "C" fn zf_node_take_frame_shift(
    node: Option<&ZfNode>,
    shift_s: Option<&mut MaybeUninit<f64>>,
) -> ZfStatus {
    call_node(node, |node| {
        require_pointer("shift_s", shift_s)?.write(node.take_frame_shift_s());
        Ok(())
    })
}

/// Hands the leadership of `region` to another replica, if this node has it.
#[unsafe(no_mangle)]
pub extern "C" fn zf_node_resign_region(node: Option<&ZfNode>, region: u32) -> ZfStatus {
    call_node(node, |node| {
        node.resign_region(RegionId(region));
        Ok(())
    })
}

/// Reads the node's certificate files again. On an error the previous certificates stay in use.
#[unsafe(no_mangle)]
pub extern "C" fn zf_node_reload_certificates(node: Option<&ZfNode>) -> ZfStatus {
    call_node(node, |node| {
        node.reload_certificates().map_err(Failure::from_invalid)
    })
}
