// Serves one client of `publish`. It has a subscription of its own, so one that is slow or starts
// in the past reads from the store at its own pace, and holds up no other.
#pragma once

#include <deque>
#include <stop_token>

#include "devices/publish/picture_frames.h"
#include "frontend/report_stream.h"
#include "runtime/descriptor.h"

namespace freezeframe::devices {

struct Publication {
  ReadOptions options;
  double rate = 0;
  std::uint16_t stream = 1;     // IDCODE.
  std::optional<Instant> from;  // Each client starts after it. Otherwise, at the present.
  std::optional<Instant> to;
  // A broken connection then loses no frame, a gain that has no measured figure. Off, since all
  // clients of a host share one place, and one that wants the present would get stale frames. Turn
  // it on for one client on each host that needs every frame. See journal/publishing.md.
  bool resume = false;  // A host that connects again goes on from where it was.
};

// What a client that connects now is sent.
struct Selection {
  PictureFrames frames;
  ReadOptions options;
};

Result<Selection> select_now(Reader& reader, const Publication& publication);

class ClientSession {
 public:
  // It starts after `from`. `reader` and `publication` must outlive it.
  ClientSession(Reader& reader, const Publication& publication, Descriptor socket, std::string name,
                std::optional<Instant> from);

  // Until the client leaves, the publication ends or `stop` is asked for. Closes the socket, and
  // gives the time of the last frame that the client's host has acknowledged, or else `from`.
  std::optional<Instant> run(std::stop_token stop);

 private:
  Result<> serve();
  Result<> read_commands(const Selection& selection);
  Result<> obey(c37::CommandCode code, const Selection& selection);
  Result<> send_next(const PictureFrames& frames);
  Result<> send(ByteSpan bytes);
  short wait_for(short events, std::optional<Duration> wait = {}) const;
  void note_acknowledged();

  Reader& reader_;
  const Publication& publication_;
  Descriptor socket_;
  std::string name_;
  std::stop_token stop_;

  c37::FrameCutter commands_;
  bool hearing_ = true;                  // The client may still send commands.
  std::optional<ReportStream> reports_;  // While its data are on.
  bool stalled_ = false;
  bool ended_ = false;
  std::optional<Instant> sent_through_;
  std::optional<Instant> acknowledged_through_;
  std::uint64_t bytes_sent_ = 0;
  std::deque<std::pair<std::uint64_t, Instant>> unacknowledged_;  // Where each frame ends.
};

}  // namespace freezeframe::devices
