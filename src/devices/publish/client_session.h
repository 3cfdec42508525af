// Serves one client of `publish`. It has a subscription of its own, so one that is slow or starts
// in the past reads from the store at its own pace, and holds up no other.
#pragma once

#include <deque>
#include <stop_token>

#include "devices/publish/selector.h"
#include "frontend/report_stream.h"
#include "runtime/clock.h"
#include "runtime/descriptor.h"

namespace freezeframe::devices {

class ClientSession {
 public:
  // It starts after `from`. `selector` must outlive it.
  ClientSession(Selector& selector, Descriptor socket, std::string name,
                std::optional<Instant> from);

  // Until the client leaves, the publication ends or `stop` is asked for. Closes the socket, and
  // gives the time of the last frame that the client's host has acknowledged, or else `from`.
  // It gives none if what follows that has expired.
  std::optional<Instant> run(std::stop_token stop);

 private:
  Result<> serve();
  Result<> read_commands();
  Result<> obey(c37::CommandCode code);
  Result<> subscribe();
  bool fetch_successors(const TimedPicture& report);
  void look_around(Instant time);
  Result<> send_next();
  Result<> send(ByteSpan bytes);
  short wait_for(short events, std::optional<Duration> wait = {}) const;
  void note_acknowledged();

  Selector& selector_;
  Reader& reader_;
  const Publication& publication_;
  Descriptor socket_;
  std::string name_;
  std::stop_token stop_;

  Selection selection_;
  std::shared_ptr<const Dataset> labels_;  // Of the last report.
  c37::FrameCutter commands_;
  bool hearing_ = true;                  // The client may still send commands.
  std::optional<ReportStream> reports_;  // While its data are on.
  bool has_looked_around_ = false;
  Uptime fetch_at_ = long_ago;
  bool stalled_ = false;
  bool ended_ = false;
  std::optional<Instant> sent_through_;
  std::optional<Instant> acknowledged_through_;
  std::uint64_t bytes_sent_ = 0;
  std::deque<std::pair<std::uint64_t, Instant>> unacknowledged_;  // Where each frame ends.
};

}  // namespace freezeframe::devices
