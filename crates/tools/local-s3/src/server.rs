//! Starts and stops the local bucket, as a process of its own or inside a test.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anstream::{eprintln, println};
use anyhow::Context;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use s3s::auth::SimpleAuth;
use s3s::service::S3ServiceBuilder;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{self, Handle, Runtime};

use crate::faults::{Faults, Injector};
use crate::front::Front;
use crate::operations::Operations;
use crate::stats::Stats;
use crate::store::Store;
use crate::{ACCESS_KEY, SECRET_KEY};

/// The local bucket shares its cores with brokers, whose acknowledgements matter more.
const NICENESS: i32 = 5;
const NETWORK_THREADS: usize = 6;

/// Serves a directory as an S3 endpoint.
#[derive(Debug, Clone, clap::Args)]
#[group(id = "local-s3")]
pub struct Args {
    /// Where objects are kept, each as the file DIR/BUCKET/KEY
    #[arg(long)]
    pub dir: PathBuf,
    /// The address to serve on
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:9000")]
    pub listen: String,
    /// The access key that requests must be signed with
    #[arg(long, default_value = ACCESS_KEY)]
    pub access_key: String,
    /// The secret key that requests must be signed with
    #[arg(long, default_value = SECRET_KEY)]
    pub secret_key: String,
    #[command(flatten, next_help_heading = "Faults (PUT /_weir/faults replaces them)")]
    pub faults: Faults,
}

impl Args {
    /// A free loopback port, the default credentials and no faults.
    pub fn new(dir: impl Into<PathBuf>) -> Self {
        Self {
            dir: dir.into(),
            listen: "127.0.0.1:0".into(),
            access_key: ACCESS_KEY.into(),
            secret_key: SECRET_KEY.into(),
            faults: Faults::default(),
        }
    }
}

/// Serves until SIGTERM or Ctrl-C. Call it outside any async runtime.
pub fn run(args: Args) -> anyhow::Result<()> {
    // Each PUT in flight takes two descriptors.
    weir_process::allow_many_files();
    // Threads inherit this, so it comes before any is started.
    if let Err(error) = rustix::process::nice(NICENESS) {
        eprintln!("the local bucket runs at normal priority, as it could not lower it: {error}");
    }
    runtime::Builder::new_current_thread().enable_io().build()?.block_on(async {
        let told_to_stop = weir_process::told_to_stop()?;
        let dir = args.dir.clone();
        let server = LocalS3::start_with(args)?;
        println!("serving {} as S3 at {}", dir.display(), server.url());
        told_to_stop.await;
        Ok(())
    })
}

/// A local bucket on threads of its own, so that sync and async tests alike can use it.
/// Dropping it stops it.
pub struct LocalS3 {
    address: SocketAddr,
    front: Arc<Front>,
    runtimes: Vec<Runtime>,
}

impl LocalS3 {
    /// Starts on a free loopback port, with the default credentials and no faults.
    pub fn start(dir: impl Into<PathBuf>) -> anyhow::Result<Self> {
        Self::start_with(Args::new(dir))
    }

    pub fn start_with(args: Args) -> anyhow::Result<Self> {
        let injector = Arc::new(Injector::default());
        injector.replace(args.faults)?;
        let store = Arc::new(Store::open(&args.dir).with_context(|| {
            format!("cannot keep objects in {}; choose another --dir", args.dir.display())
        })?);
        let listener = std::net::TcpListener::bind(&args.listen).with_context(|| {
            format!("cannot listen on {}; choose another --listen", args.listen)
        })?;
        listener.set_nonblocking(true)?;
        let address = listener.local_addr()?;

        let mut s3 = S3ServiceBuilder::new(Operations::new(store.clone(), injector.clone()));
        s3.set_auth(SimpleAuth::from_single(args.access_key, args.secret_key));
        let front = Arc::new(Front { s3: s3.build(), store, injector });

        let runtimes = (0..NETWORK_THREADS).map(|_| network_thread());
        let server = Self { address, front, runtimes: runtimes.collect::<io::Result<_>>()? };
        let threads = server.runtimes.iter().map(|runtime| runtime.handle().clone()).collect();
        let _inside = server.runtimes[0].enter();
        tokio::spawn(accept(TcpListener::from_std(listener)?, threads, server.front.clone()));
        Ok(server)
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// The endpoint to give an S3 client, which must use path-style requests.
    pub fn url(&self) -> String {
        format!("http://{}", self.address)
    }

    pub fn set_faults(&self, faults: Faults) -> anyhow::Result<()> {
        self.front.injector.replace(faults)
    }

    pub fn stats(&self) -> io::Result<Stats> {
        self.front.store.stats()
    }
}

impl Drop for LocalS3 {
    fn drop(&mut self) {
        // A plain drop would block, which panics inside an async test.
        self.runtimes.drain(..).for_each(Runtime::shutdown_background);
    }
}

/// Each is a runtime of its own. Workers that share one wake each other for every chunk of a body.
fn network_thread() -> io::Result<Runtime> {
    runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .thread_name("local-s3")
        .enable_all()
        .build()
}

/// Deals connections out to the threads in turn.
async fn accept(listener: TcpListener, threads: Vec<Handle>, front: Arc<Front>) {
    for thread in threads.iter().cycle() {
        match listener.accept().await.and_then(|(socket, _)| socket.into_std()) {
            // A broken connection is the client's to report and retry.
            Ok(socket) => drop(thread.spawn(serve(socket, front.clone()))),
            Err(error) => {
                eprintln!("the local bucket cannot accept a connection; check ulimit -n: {error}");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

async fn serve(socket: std::net::TcpStream, front: Arc<Front>) -> anyhow::Result<()> {
    socket.set_nodelay(true)?;
    let socket = TokioIo::new(TcpStream::from_std(socket)?);
    let service = service_fn(|request| front.answer(request));
    Ok(http1::Builder::new().serve_connection(socket, service).await?)
}
