#include "devices/simulated.h"

#include <cmath>
#include <list>
#include <numbers>
#include <random>

#include "devices/datagrams.h"
#include "devices/measurement.h"
#include "formats/c37/config.h"
#include "runtime/clock.h"
#include "runtime/network/socket.h"
#include "runtime/poller.h"

namespace freezeframe::devices {
namespace {

namespace c37 = formats::c37;

constexpr std::size_t unsent_bytes_max = 64 << 20;  // A client that is further behind is dropped.
constexpr std::size_t simulated_clients_max = 64;

c37::StreamConfig config_of(const SimulatedDevices& devices, unsigned index) {
  c37::StreamConfig config{.data_rate = static_cast<std::int16_t>(devices.rate)};
  for (unsigned number = index * devices.pmus + 1; config.pmus.size() < devices.pmus; ++number) {
    config.pmus.push_back(
        {.station = fmt::format("pmu-{}", number),
         .id = static_cast<std::uint16_t>(number),
         .phasors = {{"VA"}, {"VB"}, {"VC"}, {"IA", true}, {"IB", true}, {"IC", true}},
         .bits = {"breaker"}});
    config.pmus.back().bits.resize(16);
  }
  return config;
}

class SimulatedDevice {
 public:
  SimulatedDevice(const SimulatedDevices& devices, unsigned index, runtime::Poller& poller)
      : poller_(poller),
        config_(config_of(devices, index)),
        stream_(index + 1),
        delay_(devices.least_delay + (devices.greatest_delay - devices.least_delay) * index /
                                         std::max(devices.count - 1, 1U)),
        next_report_(report_number(SensorTime(wall_now().time_since_epoch()), config_.data_rate)),
        noise_(index + 1) {}

  Result<> listen(const SocketAddress& address) {
    listener_ = TRY(listen_at(address));
    udp_ = TRY(open_datagrams(address, {}));
    TRY(poller_.watch(listener_.get(), EPOLLIN, [this](std::uint32_t) { accept(); }));
    return poller_.watch(udp_.get(), EPOLLIN, [this](std::uint32_t) { read_datagram(); });
  }

  // Sends the reports that are due, and gives the instant of the next.
  Instant report(Instant now, std::uint64_t& records) {
    for (; Instant(time_of(next_report_)) + delay_ <= now; ++next_report_) {
      if (std::ranges::none_of(clients_, &Client::started)) continue;
      const Bytes frame = data_frame(time_of(next_report_));
      for (Client& client : clients_) {
        if (client.started) send(client, frame);
      }
      records += config_.pmus.size();
    }
    clients_.remove_if([&](Client& client) { return !flush(client); });
    return Instant(time_of(next_report_)) + delay_;
  }

 private:
  struct Client {
    Descriptor tcp;  // Not open for a client on UDP.
    SocketAddress address;
    c37::FrameCutter cutter;
    Bytes unsent;
    bool started = false;
    bool gone = false;
  };

  Duration time_of(std::uint64_t report) const {
    const std::int64_t rate = config_.data_rate;
    const auto number = static_cast<std::int64_t>(report);
    return std::chrono::seconds(number / rate) +
           std::chrono::microseconds((number % rate * 1'000'000 + rate / 2) / rate);
  }

  c37::Frame header(Duration time) const {
    return {.stream = stream_,
            .second = static_cast<std::uint32_t>(time / 1s),
            .fraction = static_cast<std::uint32_t>(time % 1s / 1us)};
  }

  // A balanced 230 kV line, whose frequency swings by 13 mHz once a minute.
  Bytes data_frame(Duration time) {
    constexpr double turn = 2 * std::numbers::pi;
    constexpr std::array phases{0.0, -turn / 3, turn / 3};
    const double swing = turn * std::chrono::duration<double>(time % 1min) / 60s;
    const double angle = 0.15 - 0.8 * std::cos(swing);
    const auto frequency = static_cast<float>(60 + 0.8 / 60 * std::sin(swing));
    const auto rocof = static_cast<float>(0.8 / 60 * turn / 60 * std::cos(swing));
    std::uniform_real_distribution<float> jitter(-1e-3, 1e-3);
    Bytes body(config_.data_size());
    std::uint8_t* to = body.data();
    const auto put = [&](auto value) { to = c37::store_big(to, value); };
    for (const c37::Pmu& pmu : config_.pmus) {
      put(std::uint16_t{0});
      for (std::size_t i = 0; i < pmu.phasors.size(); ++i) {
        const bool current = pmu.phasors[i].current;
        put((current ? 400.0F : 132'790.0F) * (1 + jitter(noise_)));
        put(static_cast<float>(angle + phases[i % 3] - (current ? 0.3 : 0)) + jitter(noise_));
      }
      put(frequency);
      put(rocof);
      put(std::uint16_t{1});
    }
    c37::Frame frame = header(time);
    frame.body = body;
    Bytes bytes;
    append_frame(bytes, frame);
    return bytes;
  }

  void accept() {
    Client client;
    client.tcp = accept_from(listener_, client.address);
    if (!client.tcp || clients_.size() >= simulated_clients_max) return;
    Client& kept = clients_.emplace_back(std::move(client));
    kept.gone = !poller_.watch(kept.tcp.get(), EPOLLIN, [this, &kept](std::uint32_t) {
      const ssize_t size = receive(kept.tcp, buffer_).size;
      kept.gone = kept.gone || size == 0 || (size < 0 && errno != EAGAIN);
      if (size > 0) obey(kept, ByteSpan(buffer_).first(size));
    });
  }

  void read_datagram() {
    const Received received = receive(udp_, buffer_);
    if (received.size <= 0) return;
    clients_.remove_if([&](const Client& client) { return !client.tcp && !client.started; });
    auto found = std::ranges::find_if(clients_, [&](const Client& client) {
      return !client.tcp && client.address.text() == received.sender.text();
    });
    if (found == clients_.end() && clients_.size() >= simulated_clients_max) return;
    obey(found != clients_.end() ? *found
                                 : clients_.emplace_back(Client{.address = received.sender}),
         ByteSpan(buffer_).first(received.size));
  }

  void obey(Client& client, ByteSpan bytes) {
    using c37::CommandCode;
    client.cutter.feed(bytes);
    while (const auto frame = client.cutter.next()) {
      if (frame->kind != c37::FrameKind::command || frame->body.size() < 2) continue;
      const CommandCode code{c37::load_big<std::uint16_t>(frame->body.data())};
      if (code == CommandCode::start || code == CommandCode::stop)
        client.started = code == CommandCode::start;
      if (code != CommandCode::config2 && code != CommandCode::config3) continue;
      config_.kind =
          code == CommandCode::config2 ? c37::FrameKind::config2 : c37::FrameKind::config3;
      Bytes answer;
      append_config(answer, config_, header(wall_now().time_since_epoch()));
      send(client, answer);
    }
  }

  void send(Client& client, ByteSpan frame) {
    if (client.tcp) {
      client.unsent.insert(client.unsent.end(), frame.begin(), frame.end());
    } else {
      ::sendto(udp_.get(), frame.data(), frame.size(), 0, client.address.get(),
               client.address.size);
    }
  }

  // False once the client is gone.
  bool flush(Client& client) {
    if (!client.unsent.empty()) {
      const ssize_t sent =
          ::send(client.tcp.get(), client.unsent.data(), client.unsent.size(), MSG_NOSIGNAL);
      client.unsent.erase(client.unsent.begin(),
                          client.unsent.begin() + std::max<ssize_t>(sent, 0));
    }
    if (!client.gone && client.unsent.size() <= unsent_bytes_max) return true;
    poller_.unwatch(client.tcp.get());
    return false;
  }

  runtime::Poller& poller_;
  c37::StreamConfig config_;
  std::uint16_t stream_;
  Duration delay_;
  std::uint64_t next_report_;
  std::minstd_rand noise_;
  Descriptor listener_;
  Descriptor udp_;
  std::list<Client> clients_;
  std::array<std::uint8_t, 1024> buffer_{};
};

}  // namespace

Result<std::uint64_t> serve(const SimulatedDevices& devices,
                            const std::function<bool()>& keep_going) {
  constexpr unsigned pmus_max = 100;  // Their CFG-2 must fit one datagram.
  if (devices.pmus > pmus_max || devices.first.port + devices.count > 0x10000 ||
      devices.count * devices.pmus > 0xFFFF) {
    return fail(ErrorCode::usage, "a device holds at most {} PMUs, and ports and ids end at 65535",
                pmus_max);
  }
  allow_many_descriptors();
  const SocketAddress first = TRY(resolve(devices.first));
  const auto poller = TRY(runtime::Poller::create());
  std::list<SimulatedDevice> all;
  for (unsigned index = 0; index < devices.count; ++index) {
    TRY(all.emplace_back(devices, index, *poller)
            .listen(with_port(first, devices.first.port + index)));
  }
  std::uint64_t records = 0;
  while (keep_going()) {
    const Now now = real_now();
    Instant next = now.wall + 10ms;
    for (SimulatedDevice& device : all) next = std::min(next, device.report(now.wall, records));
    poller->wait(now.steady + (next - now.wall));
    poller->dispatch(steady_now());
  }
  return records;
}

}  // namespace freezeframe::devices
