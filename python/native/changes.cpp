#include "freezeframe/changes.h"

#include "binding.h"
#include "frontend/change_output.h"

namespace freezeframe::python {
namespace {

std::unique_ptr<ChangeFeed> open_feed(Reader& reader, std::optional<std::int64_t> from,
                                      const std::string& cursor, std::optional<std::int64_t> to,
                                      bool follow, bool with_late, const std::string& partition,
                                      const ReadOptions& read) {
  ChangeOptions options{.cursor = cursor,
                        .follow = follow,
                        .with_late = with_late,
                        .partition = unwrap(parse_partition(partition)),
                        .read = read};
  if (from) options.from = instant(*from);
  if (to) options.to = instant(*to);
  return without_gil([&] { return ChangeFeed::open(reader, options); });
}

// Adds the batch, unless there is no more. A result that was returned would be lost if a signal's
// handler raised before it was assigned.
void next_batch(ChangeFeed& feed, const Reader& reader, py::list taken) {
  std::optional<ChangeBatch> batch = without_gil([&] { return feed.next(); });
  if (!batch) return;
  const std::string doubts = doubts_in(*batch, reader).text();
  taken.append(py::make_tuple(std::make_shared<Records>(std::move(batch->records)),
                              std::const_pointer_cast<Dataset>(batch->catalog.dataset),
                              Buffer::of(std::move(batch->catalog.sensors)), batch->cursor,
                              nanos(batch->through), doubts));
}

}  // namespace

void bind_changes(py::module_& module) {
  py::class_<ChangeFeed>(module, "ChangeFeed")
      .def(py::init(&open_feed), py::keep_alive<1, 2>())
      .def("next", next_batch);
}

}  // namespace freezeframe::python
