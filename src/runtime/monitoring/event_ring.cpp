#include "runtime/monitoring/event_ring.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <atomic>

#include "base/overloaded.h"
#include "runtime/descriptor.h"
#include "wire/message.h"

namespace freezeframe::runtime {
namespace {

constexpr std::size_t file_size = EventRing::capacity * sizeof(EventRing::Event);

// The letters are those of benchmarks/slow_answers.py.
void describe(const Message& message, EventRing::Event& event) {
  const auto is = [&](char kind, Instant instant, std::uint64_t id = 0) {
    event.kind = kind;
    event.instant = instant;
    event.id = id;
  };
  const Overloaded on_body{
      [&](const Append& append) { is('b', append.batch.seal, append.batch.number); },
      [&](const RowUpdate& update) { is('r', update.row.sealed, update.row.epoch.view.number); },
      [&](const Read& read) {
        is(read.wanted_epoch  ? 'e'
           : read.provisional ? 'q'
                              : 'p',
           instant_needed(read.query), raw(read.id));
      },
      [&](const ReadReply& reply) {
        is(reply.answer ? 'd' : 'n', reply.row ? reply.row->sealed : Instant{}, raw(reply.id));
      },
      [&](const AskShare& ask) {
        if (!ask.questions.empty()) is('a', instant_needed(ask.questions[0].query), raw(ask.id));
      },
      [&](const ShareReply& reply) { is(reply.answers.empty() ? 'y' : 's', {}, raw(reply.id)); },
      [](const auto& /*other*/) {},
  };
  // Any other is known by its family and its place in that.
  event.id = 100 * message.body.index();
  if (const auto* body = std::get_if<KeyMessage>(&message.body)) event.id += body->index();
  if (const auto* body = std::get_if<GroupMessage>(&message.body)) event.id += body->index();
  if (const auto* body = std::get_if<GroupMessage>(&message.body)) std::visit(on_body, *body);
  if (const auto* body = std::get_if<ReadMessage>(&message.body)) std::visit(on_body, *body);
}

}  // namespace

Result<std::unique_ptr<EventRing>> EventRing::open(std::string_view name) {
  // The rings show where a slow answer's time went, as in journal/collectors.md. Off, since each
  // loop takes a file of 8 MB; the cost in time was not measured. Turn it on to explain a stall.
  // NOLINTNEXTLINE(concurrency-mt-unsafe): nothing here changes the environment.
  const char* folder = std::getenv("FREEZEFRAME_TRACE");
  if (folder == nullptr || *folder == '\0') return nullptr;
  static std::atomic<unsigned> loops = 0;
  const std::string path = fmt::format("{}/{}.{}.{}.ring", folder, name, ::getpid(), loops++);
  const Descriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  if (!file || ::fallocate(file.get(), 0, 0, file_size) != 0) return fail_errno("create", path);
  void* memory =
      ::mmap(nullptr, file_size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, file.get(), 0);
  if (memory == MAP_FAILED) return fail_errno("map", path);
  return std::unique_ptr<EventRing>(new EventRing(static_cast<Event*>(memory)));
}

EventRing::~EventRing() { ::munmap(events_, file_size); }

void EventRing::add(Step step, Instant time, Peer peer, const Message& message) {
  Event event{.time = time,
              .peer = static_cast<std::uint32_t>(raw(peer)),
              .group = static_cast<std::uint16_t>(raw(message.group)),
              .step = step};
  describe(message, event);
  add(event);
}

}  // namespace freezeframe::runtime
