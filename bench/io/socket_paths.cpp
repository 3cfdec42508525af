// Times the system calls of a node's hot path (wait, receive a batch, send a row) and of a
// gateway's (send 15 batches, take their rows), through epoll with each kind of timer and through
// io_uring.
//
//   socket-paths GATEWAYS
#include <liburing.h>
#include <poll.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <thread>

#include "base/check.h"
#include "runtime/clock.h"
#include "runtime/local_cluster.h"
#include "runtime/poller.h"
#include "runtime/scheduling.h"
#include "runtime/socket.h"

namespace freezeframe {
namespace {

constexpr std::size_t batch_size = 10'500;
constexpr std::size_t row_size = 120;
constexpr std::size_t nodes_per_gateway = 15;
constexpr int batches = 2000;
constexpr Duration deadline = 5ms;  // A node's next timer, which slides ahead of it.

enum class Way { lazy_alarm, timeout, no_timer, uring };

using Buffer = std::array<char, 256 << 10>;

Duration thread_cpu() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

void serve_by_epoll(int socket, Way way, Buffer& buffer) {
  bool open = true;
  const auto answer = [&](std::uint32_t) {
    open = ::recv(socket, buffer.data(), buffer.size(), 0) > 0;
    ::send(socket, buffer.data(), row_size, MSG_NOSIGNAL);
  };
  const auto poller = runtime::Poller::create().value();
  const Descriptor epoll(epoll_create1(0));
  epoll_event event{EPOLLIN};
  if (way == Way::timeout) {
    epoll_ctl(epoll.get(), EPOLL_CTL_ADD, socket, &event);
  } else {
    CHECK(poller->watch(socket, EPOLLIN, answer), "cannot watch");
  }
  for (const timespec timeout{0, deadline.count()}; open;) {
    if (way == Way::timeout) {
      if (epoll_pwait2(epoll.get(), &event, 1, &timeout, nullptr) > 0) answer(0);
      continue;
    }
    poller->wait(way == Way::no_timer ? never : steady_now() + deadline);
    poller->dispatch(steady_now());
  }
}

// One system call for each batch: it sends the last row and waits for the next batch.
void serve_by_uring(int socket, Buffer& buffer) {
  io_uring ring{};
  io_uring_queue_init(8, &ring, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN);
  for (bool open = true; open;) {
    io_uring_sqe* receive = io_uring_get_sqe(&ring);
    io_uring_prep_recv(receive, socket, buffer.data(), buffer.size(), 0);
    receive->ioprio |= IORING_RECVSEND_POLL_FIRST;
    CHECK(io_uring_submit_and_wait(&ring, 1) >= 0, "io_uring failed");
    io_uring_cqe* done = nullptr;
    io_uring_wait_cqe(&ring, &done);
    open = done->res > 0;
    io_uring_cqe_seen(&ring, done);
    io_uring_sqe* send = io_uring_get_sqe(&ring);
    io_uring_prep_send(send, socket, buffer.data(), row_size, MSG_NOSIGNAL);
    send->flags |= IOSQE_CQE_SKIP_SUCCESS;
  }
  io_uring_queue_exit(&ring);
}

void feed(std::span<const Descriptor> sockets, Way way, Uptime start, Buffer& buffer) {
  io_uring ring{};
  io_uring_queue_init(64, &ring, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN);
  for (int batch = 0; batch < batches; ++batch) {
    std::this_thread::sleep_until(start + batch * 1ms);
    for (const Descriptor& socket : sockets) {
      if (way == Way::uring) {
        io_uring_prep_recv(io_uring_get_sqe(&ring), socket.get(), &buffer[batch_size], batch_size,
                           MSG_DONTWAIT);
        io_uring_prep_send(io_uring_get_sqe(&ring), socket.get(), buffer.data(), batch_size, 0);
      } else {
        ::recv(socket.get(), &buffer[batch_size], batch_size, 0);
        ::send(socket.get(), buffer.data(), batch_size, 0);
      }
    }
    if (way != Way::uring) continue;
    io_uring_submit_and_wait(&ring, 2 * sockets.size());
    io_uring_cq_advance(&ring, 2 * sockets.size());
  }
  io_uring_queue_exit(&ring);
  for (const Descriptor& socket : sockets) ::shutdown(socket.get(), SHUT_WR);
}

void measure(std::size_t gateways, Way way, const char* name) {
  SocketAddress address = resolve({private_loopback_host(), 7400}).value();
  const Descriptor listener = listen_at(address).value();
  std::vector<Descriptor> dialled;
  std::vector<Descriptor> accepted;
  for (SocketAddress peer; dialled.size() < gateways * nodes_per_gateway;) {
    dialled.push_back(begin_connect(address).value());
    pollfd waiting{listener.get(), POLLIN};
    ::poll(&waiting, 1, -1);
    accepted.push_back(accept_from(listener, peer));
  }
  std::atomic<std::int64_t> node_cpu = 0;
  std::atomic<std::int64_t> gateway_cpu = 0;
  std::vector<std::jthread> threads;
  const auto run = [&](std::atomic<std::int64_t>& cpu, std::optional<int> core, auto job) {
    threads.emplace_back([&cpu, core, job] {
      const runtime::LivePriority priority(core);
      job(*std::make_unique<Buffer>());
      cpu += thread_cpu() / 1us;
    });
  };
  const Uptime start = steady_now() + 100ms;
  const std::size_t nodes = accepted.size();
  for (std::size_t i = 0; i < nodes; ++i) {
    const std::optional<int> core = runtime::core_for(i, nodes);
    run(node_cpu, core, [&, socket = accepted[i].get()](Buffer& buffer) {
      way == Way::uring ? serve_by_uring(socket, buffer) : serve_by_epoll(socket, way, buffer);
    });
    if (i % nodes_per_gateway != 0) continue;
    run(gateway_cpu, core, [&, i](Buffer& buffer) {
      feed(std::span(dialled).subspan(i, nodes_per_gateway), way, start, buffer);
    });
  }
  threads.clear();
  fmt::print("{:26} CPU for each batch and replica: node {:5.2f} us, gateway {:5.2f} us\n", name,
             double(node_cpu) / double(nodes * batches),
             double(gateway_cpu) / double(nodes * batches));
}

}  // namespace
}  // namespace freezeframe

int main(int argc, char** argv) {
  using namespace freezeframe;
  CHECK(argc == 2, "usage: socket-paths GATEWAYS");
  allow_many_descriptors();
  const std::size_t gateways = std::stoul(argv[1]);
  measure(gateways, Way::no_timer, "epoll, no timer");
  measure(gateways, Way::lazy_alarm, "epoll, alarm moved lazily");
  measure(gateways, Way::timeout, "epoll, timeout on each wait");
  measure(gateways, Way::uring, "io_uring, no timer");
}
