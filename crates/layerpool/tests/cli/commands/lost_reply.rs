//! Commands whose node is lost before it has replied.

use super::create_command;
use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpListener};

const UNKNOWN_OUTCOME: &str = "outcome is unknown";
/// Each command that changes the cluster, and the command that shows its outcome.
const CHANGES: [(&str, &str); 18] = [
    ("model set synthetic:micro", "model list"),
    ("model add synthetic:micro", "model list"),
    ("model remove small", "model list"),
    ("approve 1234", "status"),
    ("pause", "status"),
    ("resume", "status"),
    ("memory 1GB", "status"),
    ("drain", "status"),
    ("leave", "status"),
    ("remove laptop", "status"),
    ("recover", "status"),
    ("upgrade", "status"),
    ("cancel 1", "status"),
    ("cache clear", "cache"),
    ("keys create ana", "keys list"),
    ("keys revoke ana", "keys list"),
    ("share", "share"),
    ("share --stop", "share"),
];

/// It answers each request with `reply`, and closes the connection.
fn start_server(reply: &'static str) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            _ = BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
            _ = stream.write_all(reply.as_bytes());
            _ = stream.shutdown(std::net::Shutdown::Write);
            _ = std::io::copy(&mut stream, &mut std::io::sink());
        }
    });
    address
}

fn run_failing_command(command: &str, address: SocketAddr) -> String {
    let (directory, arguments) = (tempfile::tempdir().unwrap(), Vec::from_iter(command.split(' ')));
    let output = create_command(directory.path(), &arguments).arg(format!("--api={address}")).output().unwrap();
    let message = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(1), "{command}: {message}");
    message
}

#[test]
fn change_without_a_reply_has_an_unknown_outcome_and_names_its_check() {
    for reply in ["", "HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n{", "HTTP/1.1 502 Bad Gateway\r\n\r\n"] {
        let address = start_server(reply);
        for (command, check) in CHANGES {
            let message = run_failing_command(command, address);
            assert!(message.contains(UNKNOWN_OUTCOME), "{command}: {message}");
            assert!(message.contains(&format!("`layerpool {check}")), "{command}: {message}");
        }
    }
}

#[test]
fn unsent_or_refused_change_and_a_query_have_no_unknown_outcome() {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let refusal = "HTTP/1.1 503 Unavailable\r\n\r\n{\"error\": {\"message\": \"no quorum\", \"code\": \"a\"}}";
    for (command, address, expected) in [
        ("drain", socket.local_addr().unwrap(), "no node answers"),
        ("drain", start_server(refusal), "no quorum"),
        ("invite", start_server(""), "no reply arrived"),
    ] {
        let message = run_failing_command(command, address);
        assert!(message.contains(expected) && !message.contains(UNKNOWN_OUTCOME), "{command}: {message}");
    }
}
