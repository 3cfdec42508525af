// Keeps one C37.118 device talking: connects, asks for its configuration, starts its data, and
// does so again whenever that is needed.
#pragma once

#include "devices/settings.h"
#include "formats/c37/stream.h"
#include "runtime/poller.h"

namespace freezeframe::devices {

namespace c37 = formats::c37;

class Link {
 public:
  // Looks up names and binds ports, but never waits for the device. The arguments must outlive it.
  static Result<std::unique_ptr<Link>> open(const DeviceSettings& settings, runtime::Poller& poller,
                                            c37::StreamDecoder::Listener& listener);
  ~Link();

  // Call every few milliseconds, after the poller has dispatched: after a pause of this process,
  // frames that are waiting must not be taken for silence.
  void tick(Uptime now);

  // Why no data is coming, with the remedy. Empty while it is.
  const std::string& trouble() const { return trouble_; }

  std::optional<std::uint16_t> stream() const { return stream_; }
  std::uint64_t damaged() const { return segments_.damaged() + datagrams_.damaged(); }
  std::uint64_t undescribed() const { return decoder_.dropped(); }

 private:
  Link(const DeviceSettings& settings, runtime::Poller& poller,
       c37::StreamDecoder::Listener& listener);

  void dial(Uptime now);
  void on_connected();
  void hang_up(std::string why);
  void read(const Descriptor& socket, c37::FrameCutter& cutter);
  void take(const c37::Frame& frame, Instant arrival);
  void ask(Uptime now);
  void send(c37::CommandCode code);
  std::string explain_silence() const;
  void report(std::string trouble);

  const DeviceSettings& settings_;
  runtime::Poller& poller_;
  std::optional<SocketAddress> peer_;
  Descriptor tcp_;
  Descriptor udp_;
  bool connected_ = false;
  c37::FrameCutter segments_;
  c37::FrameCutter datagrams_;
  c37::StreamDecoder decoder_;
  std::optional<std::uint16_t> stream_;

  bool heard_ = false;  // Usable data has come since the last tick.
  bool started_ = false;
  Uptime quiet_since_;
  Uptime dial_at_ = long_ago;
  Uptime ask_at_ = long_ago;
  Duration redial_after_{};
  std::string refusal_;  // Of the last frame that made no sense.
  std::string trouble_;
};

}  // namespace freezeframe::devices
