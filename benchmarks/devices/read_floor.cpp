// What the kernel charges for hearing many small frames, by each way of reading them. The reader
// does nothing else.
//
//   c++ -O2 -std=c++20 read_floor.cpp -luring -o read_floor && ./read_floor 1000 240
#include <arpa/inet.h>
#include <liburing.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/resource.h>

#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <functional>
#include <thread>
#include <vector>

namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using Sockets = std::vector<int>;
using Turn = std::function<long(long millisecond)>;  // Gives the bytes that it read.

constexpr int frame_size = 76;
constexpr int sending_threads = 3;
constexpr int batch = 64;
constexpr int slot_size = 8192;
std::array<std::array<char, slot_size>, 4096> slots;

enum class Transport { tcp, udp, udp_to_one_port };

void set(int socket, int level, int name, int value) {
  setsockopt(socket, level, name, &value, sizeof value);
}

void connect_all(Transport transport, int count, Sockets& senders, Sockets& readers) {
  const int type = transport == Transport::tcp ? SOCK_STREAM : SOCK_DGRAM;
  sockaddr_in place{};
  auto* address = reinterpret_cast<sockaddr*>(&place);
  int bound = -1;
  for (int i = 0; i < count; ++i) {
    if (i == 0 || transport == Transport::udp) {
      place = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}, {}};
      socklen_t size = sizeof place;
      if (bind(bound = socket(AF_INET, type, 0), address, size) != 0) std::abort();
      getsockname(bound, address, &size);
      type == SOCK_STREAM ? void(listen(bound, 1)) : readers.push_back(bound);
      if (type == SOCK_DGRAM) set(bound, SOL_SOCKET, SO_RCVBUFFORCE, 8 << 20);
    }
    senders.push_back(socket(AF_INET, type, 0));
    set(senders.back(), IPPROTO_TCP, TCP_NODELAY, 1);
    if (connect(senders.back(), address, sizeof place) != 0) std::abort();
    if (type == SOCK_STREAM) readers.push_back(accept(bound, nullptr, nullptr));
  }
  if (type == SOCK_STREAM) close(bound);
}

long read_bytes(int socket) {
  return std::max<long>(recv(socket, slots[0].data(), slot_size, MSG_DONTWAIT), 0);
}

long read_until_empty(int socket) {
  long bytes = 0;
  while (const long more = read_bytes(socket)) bytes += more;
  return bytes;
}

long read_datagrams(int socket) {
  static std::array<iovec, batch> pieces;
  static std::array<mmsghdr, batch> messages = [] {
    std::array<mmsghdr, batch> all{};
    for (int i = 0; i < batch; ++i) {
      pieces[i] = {slots[i].data(), slot_size};
      all[i].msg_hdr.msg_iov = &pieces[i];
      all[i].msg_hdr.msg_iovlen = 1;
    }
    return all;
  }();
  long frames = 0;
  for (int count = batch; count == batch; frames += std::max(count, 0))
    count = recvmmsg(socket, messages.data(), batch, MSG_DONTWAIT, nullptr);
  return frames * frame_size;
}

Turn when_ready(const Sockets& sockets, long (*read)(int)) {
  const int queue = epoll_create1(0);
  for (const int socket : sockets) {
    epoll_event event{EPOLLIN, {.fd = socket}};
    epoll_ctl(queue, EPOLL_CTL_ADD, socket, &event);
  }
  return [=](long) {
    static std::array<epoll_event, 1024> events;
    long bytes = 0;
    for (int i = epoll_wait(queue, events.data(), events.size(), 0); i-- > 0;)
      bytes += read(events[i].data.fd);
    return bytes;
  };
}

Turn every(long period, const Sockets& sockets, long (*read)(int)) {
  return [=](long now) {
    long bytes = 0;
    for (std::size_t i = now % period; i < sockets.size(); i += period) bytes += read(sockets[i]);
    return bytes;
  };
}

// With no period, each socket has one receive that never ends.
Turn by_ring(io_uring& ring, long period, const Sockets& sockets) {
  if (io_uring_queue_init(4096, &ring, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN) !=
      0)
    return {};
  auto* buffers = static_cast<io_uring_buf_ring*>(std::aligned_alloc(4096, 16 * slots.size()));
  io_uring_buf_reg registration{reinterpret_cast<std::uintptr_t>(buffers), slots.size()};
  io_uring_register_buf_ring(&ring, &registration, 0);
  io_uring_buf_ring_init(buffers);
  const auto give = [buffers](unsigned slot) {
    auto* entries = reinterpret_cast<io_uring_buf*>(buffers);
    io_uring_buf& entry = entries[buffers->tail % slots.size()];
    entry.addr = reinterpret_cast<std::uintptr_t>(slots[slot].data());
    entry.len = slot_size;
    entry.bid = slot;
    io_uring_buf_ring_advance(buffers, 1);
  };
  for (unsigned slot = 0; slot < slots.size(); ++slot) give(slot);
  const auto ask = [&ring, period](int socket) {
    io_uring_sqe* request = io_uring_get_sqe(&ring);
    period > 0 ? io_uring_prep_recv(request, socket, nullptr, 0, MSG_DONTWAIT)
               : io_uring_prep_recv_multishot(request, socket, nullptr, 0, 0);
    request->flags |= IOSQE_BUFFER_SELECT;
    request->buf_group = 0;
    request->user_data = socket;
  };
  for (const int socket : period > 0 ? Sockets() : sockets) ask(socket);
  return [=, &ring](long now) {
    for (std::size_t i = period > 0 ? now % period : sockets.size(); i < sockets.size();
         i += period)
      ask(sockets[i]);
    long bytes = 0;
    // The kernel completes only a few dozen at each call.
    while (io_uring_submit_and_get_events(&ring) >= 0 && io_uring_cq_ready(&ring) > 0) {
      for (io_uring_cqe* done = nullptr; io_uring_cq_ready(&ring) > 0;
           io_uring_cqe_seen(&ring, done)) {
        io_uring_peek_cqe(&ring, &done);
        bytes += std::max(done->res, 0);
        if ((done->flags & IORING_CQE_F_BUFFER) != 0) give(done->flags >> IORING_CQE_BUFFER_SHIFT);
        if (period == 0 && (done->flags & IORING_CQE_F_MORE) == 0)
          ask(static_cast<int>(done->user_data));
      }
      if (period == 0 && bytes > long{frame_size} * std::ssize(sockets)) break;
    }
    return bytes;
  };
}

double cpu_micros() {
  timespec used{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return static_cast<double>(used.tv_sec) * 1e6 + static_cast<double>(used.tv_nsec) / 1e3;
}

void measure(const char* name, Transport transport, int count, int rate,
             const std::function<Turn(const Sockets&)>& make) {
  Sockets senders;
  Sockets readers;
  connect_all(transport, count, senders, readers);
  const Clock::time_point start = Clock::now();
  if (const Turn turn = make(readers)) {
    std::vector<std::jthread> threads;
    threads.reserve(sending_threads);
    for (int first = 0; first < sending_threads; ++first) {
      threads.emplace_back([&, first](const std::stop_token& stop) {
        const std::array<char, frame_size> frame{};
        for (long sent = first; !stop.stop_requested(); sent += sending_threads) {
          const auto due = start + sent * 1'000'000'000ns / (long{count} * rate);
          if (due > Clock::now() + 500us) std::this_thread::sleep_until(due);
          send(senders[sent % count], frame.data(), frame.size(), MSG_DONTWAIT);
        }
      });
    }
    const double before = cpu_micros();
    long frames = 0;
    for (long now = 0; now < 2000; std::this_thread::sleep_until(start + ++now * 1ms))
      frames += turn(now) / frame_size;
    std::printf("%-36s %5.2f us a frame, %ld frames\n", name,
                (cpu_micros() - before) / static_cast<double>(frames), frames);
  }
  for (const Sockets& sockets : {senders, readers}) std::ranges::for_each(sockets, close);
}

}  // namespace

int main(int count, char** words) {
  if (count != 3) return std::puts("usage: read_floor DEVICES FRAMES-A-SECOND");
  const rlimit files{20'000, 20'000};
  setrlimit(RLIMIT_NOFILE, &files);
  const auto run = [&](const char* name, Transport transport, const auto& make) {
    measure(name, transport, std::atoi(words[1]), std::atoi(words[2]), make);
  };
  using enum Transport;
  std::array<io_uring, 2> rings{};
  run("TCP, epoll", tcp, [](auto& all) { return when_ready(all, read_bytes); });
  run("TCP, io_uring, multishot", tcp, [&](auto& all) { return by_ring(rings[0], 0, all); });
  io_uring_queue_exit(rings.data());
  run("TCP, every 10 ms", tcp, [](auto& all) { return every(10, all, read_bytes); });
  run("TCP, every 40 ms", tcp, [](auto& all) { return every(40, all, read_bytes); });
  run("TCP, io_uring, every 40 ms", tcp, [&](auto& all) { return by_ring(rings[1], 40, all); });
  run("TCP, every 200 ms", tcp, [](auto& all) { return every(200, all, read_bytes); });
  run("UDP, epoll, recv until empty", udp,
      [](auto& all) { return when_ready(all, read_until_empty); });
  run("UDP, epoll, recvmmsg", udp, [](auto& all) { return when_ready(all, read_datagrams); });
  run("UDP, recvmmsg every 40 ms", udp, [](auto& all) { return every(40, all, read_datagrams); });
  run("UDP, recvmmsg of one port", udp_to_one_port,
      [](auto& all) { return every(1, all, read_datagrams); });
}
