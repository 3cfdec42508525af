#include "devices/publish/client_session.h"

#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "base/version.h"
#include "devices/timing.h"
#include "runtime/clock.h"
#include "runtime/log.h"
#include "text/time_text.h"

namespace freezeframe::devices {

Result<Selection> select_now(Reader& reader, const Publication& publication) {
  // A replay goes by the names that were in force where it starts.
  const ReadOptions& options = publication.options;
  const CatalogView all = TRY(reader.catalog_now({.channels = options.channels}));
  const Dataset dataset = publication.from && !options.current_names
                              ? all.dataset->as_of(*publication.from)
                              : *all.dataset;
  std::vector<Sensor> sensors;
  std::vector<SensorId> ids;
  for (const SensorId id : dataset.select(options.filter)) {
    const Sensor& sensor = *dataset.find(id);
    if (sensor.retired || !std::ranges::binary_search(all.sensors, id)) continue;
    sensors.push_back(sensor);
    ids.push_back(id);
  }
  if (ids.empty()) return fail(ErrorCode::not_found, "no sensor of '{}' matches", dataset.name);
  Selection selection{
      TRY(PictureFrames::of(sensors, TRY(data_rate_of(publication.rate)), publication.stream)),
      publication.options};
  selection.options.sensors = std::move(ids);
  selection.options.filter = {};
  return selection;
}

ClientSession::ClientSession(Reader& reader, const Publication& publication, Descriptor socket,
                             std::string name, std::optional<Instant> from)
    : reader_(reader),
      publication_(publication),
      socket_(std::move(socket)),
      name_(std::move(name)),
      sent_through_(from),
      acknowledged_through_(from) {}

std::optional<Instant> ClientSession::run(std::stop_token stop) {
  stop_ = std::move(stop);
  log_event(Level::info, "client_connected", {{"client", name_}});
  const Result<> served = serve();
  note_acknowledged();
  // Frames that are given to the next connection must not also arrive by this one.
  const linger discard{.l_onoff = publication_.resume && stop_.stop_requested() ? 1 : 0};
  setsockopt(socket_.get(), SOL_SOCKET, SO_LINGER, &discard, sizeof discard);
  socket_ = {};
  const bool left = served || served.error().code == ErrorCode::failed;
  log_event(left ? Level::info : Level::error, "client_left",
            {{"client", name_},
             {"why", served ? "" : served.error().message},
             {"resume_from", acknowledged_through_ ? format_instant(*acknowledged_through_) : ""}});
  return acknowledged_through_;
}

Result<> ClientSession::serve() {
  const Selection selection = TRY(select_now(reader_, publication_));
  while (!stop_.stop_requested()) {
    TRY(read_commands(selection));
    if (ended_) {
      // Closing with a command unread would reset the connection, and discard the last frames.
      note_acknowledged();
      if (unacknowledged_.empty()) return {};
      if ((wait_for(0) & (POLLERR | POLLHUP)) != 0) return {};
    } else if (reports_) {
      TRY(send_next(selection.frames));
    } else if (hearing_) {
      wait_for(POLLIN);
    } else {
      return {};
    }
  }
  return {};
}

Result<> ClientSession::read_commands(const Selection& selection) {
  std::array<std::uint8_t, 1024> buffer{};
  const ssize_t size = ::recv(socket_.get(), buffer.data(), buffer.size(), 0);
  if (size < 0) return errno == EAGAIN ? Result<>() : fail_errno("read", "from it");
  hearing_ = size > 0;
  commands_.feed(ByteSpan(buffer).first(size));
  while (const auto frame = commands_.next()) {
    if (frame->kind != c37::FrameKind::command || frame->body.size() < 2) continue;
    TRY(obey(c37::CommandCode{c37::load_big<std::uint16_t>(frame->body.data())}, selection));
  }
  return {};
}

Result<> ClientSession::obey(c37::CommandCode code, const Selection& selection) {
  using enum c37::CommandCode;
  const PictureFrames& frames = selection.frames;
  Bytes answer;
  if (code == start && !reports_) {
    const bool archive = reader_.dataset()->archive;
    const bool goes_on = publication_.from || publication_.resume || archive;
    if (!archive && (!goes_on || !sent_through_)) sent_through_ = wall_now();
    if (!acknowledged_through_) acknowledged_through_ = sent_through_;
    reports_ =
        TRY(ReportStream::open(reader_, {publication_.rate, sent_through_, selection.options}));
  } else if (code == stop) {
    reports_.reset();
  } else if (code == header) {
    frames.append_header(
        answer,
        fmt::format("freezeframe {}, dataset {}", release_version(), reader_.dataset()->name),
        wall_now());
  } else if (code == config3) {
    frames.append_config(answer, c37::FrameKind::config3, wall_now());
  } else if (code == config1 || code == config2) {
    if (!frames.fits_config2()) {
      return fail(ErrorCode::usage,
                  "it asks for CFG-1 or CFG-2, which cannot hold so many sensors: select fewer, or "
                  "have it ask for CFG-3");
    }
    frames.append_config(
        answer, code == config1 ? c37::FrameKind::config1 : c37::FrameKind::config2, wall_now());
  }
  return send(answer);
}

Result<> ClientSession::send_next(const PictureFrames& frames) {
  bool interrupted = false;
  const auto next = reports_->next([&](const std::optional<Error>& stall) -> Result<> {
    if (stall && !std::exchange(stalled_, true))
      log_event(Level::warning, "waiting", {{"client", name_}, {"why", stall->message}});
    interrupted = stop_.stop_requested() || (hearing_ && wait_for(POLLIN, 0s) != 0);
    return interrupted ? fail(ErrorCode::unstable, "interrupted") : Result<>();
  });
  if (!next) return interrupted ? Result<>() : fail(next.error());
  stalled_ = false;
  const std::optional<TimedPicture>& report = *next;
  if (!report || report->time > publication_.to.value_or(end_of_time)) {
    ended_ = true;
    return {};
  }
  Bytes frame;
  frames.append_data(frame, *report);
  unacknowledged_.emplace_back(bytes_sent_ + frame.size(), report->time);
  TRY(send(frame));
  sent_through_ = report->time;
  note_acknowledged();
  return {};
}

Result<> ClientSession::send(ByteSpan bytes) {
  while (!bytes.empty() && !stop_.stop_requested()) {
    const ssize_t sent = ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (sent < 0 && errno != EAGAIN) return fail_errno("send", "to it");
    if (sent < 0) {
      wait_for(POLLOUT);
    } else {
      bytes = bytes.subspan(sent);
      bytes_sent_ += sent;
    }
  }
  return {};
}

short ClientSession::wait_for(short events, std::optional<Duration> wait) const {
  pollfd watched{socket_.get(), events};
  ::poll(&watched, 1, static_cast<int>(wait.value_or(timing::attention_period) / 1ms));
  return watched.revents;
}

void ClientSession::note_acknowledged() {
  int in_flight = 0;
  if (::ioctl(socket_.get(), SIOCOUTQ, &in_flight) != 0) return;
  for (; !unacknowledged_.empty() && unacknowledged_.front().first + in_flight <= bytes_sent_;
       unacknowledged_.pop_front()) {
    acknowledged_through_ = unacknowledged_.front().second;
  }
}

}  // namespace freezeframe::devices
