#include "write/answer_printer.h"

#include <fmt/core.h>

#include "text/cells.h"
#include "text/time_text.h"

namespace freezeframe {
namespace {

// The gateway's thread may be waiting for the lock.
constexpr std::size_t places_at_once_max = 4096;

}  // namespace

AnswerPrinter::AnswerPrinter(std::FILE* out)
    : out_(out), thread_([this] { print_until_closed(); }) {}

std::uint64_t AnswerPrinter::expect(std::size_t line, bool ends_line) {
  const std::lock_guard lock(mutex_);
  places_.push_back({line, ends_line});
  return first_ticket_ + places_.size() - 1;
}

AnswerPrinter::Place* AnswerPrinter::unanswered(std::uint64_t ticket) {
  Place* place = ticket >= first_ticket_ ? &places_.at(ticket - first_ticket_) : nullptr;
  return place != nullptr && !place->answered ? place : nullptr;
}

void AnswerPrinter::answer(const CallersVerdicts& own, const Gateway& gateway) {
  const Verdicts& verdicts = own.verdicts;
  const std::lock_guard lock(mutex_);
  for (std::size_t row = own.from; row < own.to; ++row) {
    Place* place = unanswered(own.ticket(row));
    if (place == nullptr) {
      log_if_not_stored(verdicts.verdicts[row]);
      continue;
    }
    place->answered = true;
    place->verdict = verdicts.verdicts[row];
    place->token = verdicts.token(row);
    if (place->verdict == Verdict::saved) continue;
    place->error = gateway.explain(verdicts, row);
    ++rejected_;
  }
  changed_.notify_all();
}

void AnswerPrinter::refuse(std::uint64_t ticket, const std::string& why) {
  const std::lock_guard lock(mutex_);
  Place& place = places_.at(ticket - first_ticket_);
  place = {place.line, place.ends_line, true, Verdict::invalid, {}, why};
  ++rejected_;
  changed_.notify_all();
}

void AnswerPrinter::answer_spooled(std::span<const std::uint64_t> tickets) {
  const std::lock_guard lock(mutex_);
  for (const std::uint64_t ticket : tickets) {
    if (Place* place = unanswered(ticket)) place->answered = true;
  }
  changed_.notify_all();
}

int AnswerPrinter::Place::gravity() const {
  if (!verdict) return 1;
  if (verdict == Verdict::saved) return 0;
  return verdict == Verdict::late ? 2 : 3;
}

void AnswerPrinter::append_answer(const Place& place, std::string& out) {
  if (!place.verdict) {
    out += "{\"status\": \"spooled\"}\n";
    return;
  }
  out += R"({"status": ")";
  out += name_of(*place.verdict);
  if (place.verdict == Verdict::saved) {
    out += R"(", "stamp": ")";
    append_instant(out, place.token.instant);
    out += '"';
  } else {
    out += R"(", "error": )";
    append_text(out,
                place.verdict == Verdict::invalid
                    ? fmt::format("line {}: {}", place.line, place.error)
                    : place.error,
                Notation::json);
  }
  // A record in the late log has a token too, and whatever names it as a cause is rejected.
  if (place.verdict <= Verdict::cause_rejected) {
    out.append(R"(, "token": ")").append(format_token(place.token)) += '"';
  }
  out += "}\n";
}

void AnswerPrinter::print_until_closed() {
  std::vector<Place> ready;
  std::string text;
  std::optional<Place> gravest;  // Of a line that has more records.
  while (true) {
    {
      std::unique_lock lock(mutex_);
      changed_.wait(lock, [&] { return closed_ || can_print(); });
      if (!can_print()) return;
      for (; can_print() && ready.size() < places_at_once_max; places_.pop_front()) {
        ready.push_back(std::move(places_.front()));
        ++first_ticket_;
      }
    }
    changed_.notify_all();
    for (Place& place : ready) {
      const bool ends_line = place.ends_line;
      if (!gravest || place.gravity() > gravest->gravity()) gravest = std::move(place);
      if (!ends_line) continue;
      append_answer(*gravest, text);
      gravest.reset();
    }
    std::fwrite(text.data(), 1, text.size(), out_);
    std::fflush(out_);
    ready.clear();
    text.clear();
  }
}

std::size_t AnswerPrinter::unprinted() const {
  const std::lock_guard lock(mutex_);
  return places_.size();
}

void AnswerPrinter::drain() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return !can_print(); });
}

bool AnswerPrinter::drain_to(std::size_t places, Duration silence_max) {
  std::unique_lock lock(mutex_);
  while (places_.size() > places) {
    const std::uint64_t first = first_ticket_;
    if (!changed_.wait_for(lock, silence_max, [&] { return first_ticket_ != first; }) &&
        !can_print())
      return false;
  }
  return true;
}

void AnswerPrinter::close() {
  {
    const std::lock_guard lock(mutex_);
    closed_ = true;
  }
  changed_.notify_all();
  if (thread_.joinable()) thread_.join();
}

std::uint64_t AnswerPrinter::expected() const {
  const std::lock_guard lock(mutex_);
  return first_ticket_ + places_.size();
}

std::uint64_t AnswerPrinter::rejected() const {
  const std::lock_guard lock(mutex_);
  return rejected_;
}

std::optional<std::size_t> AnswerPrinter::first_unanswered_line() const {
  const std::lock_guard lock(mutex_);
  const auto place = std::ranges::find(places_, false, &Place::answered);
  return place != places_.end() ? std::optional(place->line) : std::nullopt;
}

}  // namespace freezeframe
