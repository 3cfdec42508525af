#include "devices/link.h"

#include "devices/datagrams.h"
#include "runtime/clock.h"
#include "runtime/log.h"
#include "runtime/socket.h"

namespace freezeframe::devices {
namespace {

// A device that sends unasked repeats its configuration once a minute: this holds that minute of
// a large concentrator.
constexpr std::size_t held_bytes_max = 8 << 20;

// As much as a socket can hold, so that all that has arrived is read, but a flood ends the turn.
constexpr std::size_t bytes_per_turn_max = 8 << 20;
constexpr std::size_t read_cost_min = 512;
constexpr std::size_t garbage_cost = 128;  // Times its size: one full read of it ends the turn.

constexpr Duration ask_again_after = 500ms;
constexpr Duration silence_max = 3s;
constexpr Duration redial_after_min = 20ms;
constexpr Duration redial_after_max = 1s;
constexpr std::uint16_t usual_stream = 1;

}  // namespace

Link::Link(const DeviceSettings& settings, runtime::Poller& poller,
           c37::StreamDecoder::Listener& listener)
    : settings_(settings),
      poller_(poller),
      decoder_(listener, held_bytes_max, settings.encoding),
      stream_(settings.id),
      quiet_since_(steady_now()) {}

Result<std::unique_ptr<Link>> Link::open(const DeviceSettings& settings, runtime::Poller& poller,
                                         c37::StreamDecoder::Listener& listener) {
  std::unique_ptr<Link> link(new Link(settings, poller, listener));
  if (settings.address) link->peer_ = TRY(resolve(*settings.address));
  if (settings.udp || settings.listen) {
    std::optional<SocketAddress> local;
    if (settings.listen) local = TRY(resolve(*settings.listen));
    link->udp_ = TRY(open_datagrams(local, link->peer_));
    TRY(poller.watch(link->udp_.get(), EPOLLIN, [self = link.get()](std::uint32_t) {
      self->read(self->udp_, self->datagrams_);
    }));
  }
  return link;
}

Link::~Link() {
  // Over UDP a device cannot tell that nobody listens. A fixed port may have other listeners.
  if (settings_.udp && !settings_.listen && started_) send(c37::CommandCode::stop);
  if (tcp_) poller_.unwatch(tcp_.get());
  if (udp_) poller_.unwatch(udp_.get());
}

void Link::tick(Uptime now) {
  if (std::exchange(heard_, false)) {
    quiet_since_ = now;
    redial_after_ = {};
    refusal_.clear();
    report("");
  }
  if (peer_ && !settings_.udp && !tcp_) {
    if (now >= dial_at_) dial(now);
  } else if (now - quiet_since_ > silence_max + 2 * decoder_.period()) {
    quiet_since_ = now;
    hang_up(explain_silence());
  } else if (settings_.udp || connected_) {
    ask(now);
  }
}

void Link::dial(Uptime now) {
  quiet_since_ = now;
  Result<Descriptor> socket = begin_connect(peer_.value_or(SocketAddress()));
  if (!socket) return hang_up(socket.error().message);
  tcp_ = std::move(*socket);
  note_arrival_times(tcp_);
  const Result<> watched = poller_.watch(tcp_.get(), EPOLLOUT, [this](std::uint32_t) {
    connected_ ? read(tcp_, segments_) : on_connected();
  });
  if (!watched) hang_up(watched.error().message);
}

void Link::on_connected() {
  const Result<> done = finish_connect(tcp_, peer_.value_or(SocketAddress()));
  if (!done) return hang_up(done.error().message);
  connected_ = true;
  poller_.change(tcp_.get(), EPOLLIN);
}

void Link::hang_up(std::string why) {
  report(std::move(why));
  if (!peer_) return;
  if (tcp_) poller_.unwatch(tcp_.get());
  tcp_ = {};
  segments_.end();
  while (const auto frame = segments_.next()) take(*frame, wall_now());
  connected_ = started_ = heard_ = false;
  decoder_.doubt();
  redial_after_ = std::clamp(2 * redial_after_, redial_after_min, redial_after_max);
  dial_at_ = steady_now() + redial_after_;
  ask_at_ = long_ago;
}

void Link::read(const Descriptor& socket, c37::FrameCutter& cutter) {
  const bool is_tcp = &socket == &tcp_;
  std::array<std::uint8_t, 1 << 16> buffer;
  for (std::size_t spent = 0; spent < bytes_per_turn_max;) {
    const Received received = receive(socket, buffer);
    if (received.size < 0 && (errno == EAGAIN || errno == EINTR)) return;
    if (received.size <= 0 && is_tcp) {
      return hang_up(received.size == 0 ? "it closed the connection"
                                        : fail_errno("read", "from it").value().message);
    }
    if (received.size < 0) {
      refusal_ = fail_errno("reach", "it").value().message;
      return;
    }
    const auto size = static_cast<std::size_t>(received.size);
    const Instant arrival = received.arrival ? *received.arrival : wall_now();
    cutter.feed(ByteSpan(buffer).first(size));
    if (!is_tcp) cutter.end();
    while (const auto frame = cutter.next()) take(*frame, arrival);
    if (is_tcp && size < buffer.size()) return;
    if (!cutter.in_step()) spent += garbage_cost * size;
    spent += std::max(size, read_cost_min);
  }
}

void Link::take(const c37::Frame& frame, Instant arrival) {
  if (frame.kind == c37::FrameKind::command) return;
  if (!stream_) ask_at_ = long_ago;  // It may have ignored commands that had the wrong IDCODE.
  if (frame.stream != stream_.value_or(frame.stream)) {
    if (refusal_.empty())
      refusal_ = fmt::format("it sends stream {}, not {}", frame.stream, stream_.value_or(0));
    return;
  }
  stream_ = frame.stream;
  if (const Result<> taken = decoder_.take(frame, arrival); !taken)
    refusal_ = taken.error().message;
  heard_ = heard_ || (frame.kind == c37::FrameKind::data && (!decoder_.wants_config() || !peer_));
}

// Commands have no answer and may be lost, so each is repeated until it has had its effect.
void Link::ask(Uptime now) {
  if (decoder_.wants_config()) {
    if (now < ask_at_) return;
    send(settings_.config3 ? c37::CommandCode::config3 : c37::CommandCode::config2);
    ask_at_ = now + ask_again_after;
  } else if (!started_ ||
             (now >= ask_at_ && now - quiet_since_ > ask_again_after + 2 * decoder_.period())) {
    send(c37::CommandCode::start);
    started_ = true;
    ask_at_ = now + ask_again_after;
  } else if (now == quiet_since_) {
    ask_at_ = long_ago;  // All is well, so the next doubt is acted on at once.
  }
}

void Link::send(c37::CommandCode code) {
  Bytes frame;
  append_command(frame, stream_.value_or(usual_stream), code, wall_now());
  if (settings_.udp && peer_) {
    ::sendto(udp_.get(), frame.data(), frame.size(), 0, peer_->get(), peer_->size);
  } else {
    ::send(tcp_.get(), frame.data(), frame.size(), MSG_NOSIGNAL);
  }
}

std::string Link::explain_silence() const {
  if (!refusal_.empty()) return refusal_;
  if (tcp_ && !connected_) return "it does not take the connection";
  if (!peer_) return "nothing arrives";
  if (!decoder_.wants_config()) return "it has given its configuration, but sends no data";
  return fmt::format(
      "it does not answer a request for CFG-{} of stream {}: if it has another IDCODE, add that to "
      "its address, as in HOST:PORT/241",
      settings_.config3 ? 3 : 2, stream_.value_or(usual_stream));
}

void Link::report(std::string trouble) {
  if (trouble == trouble_) return;
  trouble_ = std::move(trouble);
  if (trouble_.empty()) {
    log_event(Level::info, "device_heard", {{"device", settings_.label()}});
  } else {
    log_event(Level::warning, "device_lost", {{"device", settings_.label()}, {"why", trouble_}});
  }
}

}  // namespace freezeframe::devices
