"""The exchange without a network, for a job within one process."""

from dualgap.solver.exchange.feature_sets import FeatureSet
from dualgap.solver.exchange.model_source import HostedState
from dualgap.solver.exchange.selections import ModelPull, SelectedModel
from dualgap.solver.exchange.set_cache import AnnouncedSet
from dualgap.solver.exchange.updates import ShardUpdate
from dualgap.solver.shard.updates import UpdateSum


class DirectExchange:
    """The transfers of one worker with one shard. It uses the payloads of a cluster."""

    def __init__(self) -> None:
        self._known: tuple[SelectedModel, AnnouncedSet] | None = None

    def pull_model(
        self,
        shard: HostedState,
        features: FeatureSet,
        is_temporary: bool = False,
        needs_plain_drifts: bool = False,
    ) -> SelectedModel:
        known, announced = self._known if self._known and not is_temporary else (None, None)
        pull = ModelPull(features, known, is_temporary, False, needs_plain_drifts)
        if (announcement := pull.query.features).added or announced is None:
            announced = AnnouncedSet(announcement, announced if announcement.parent else None)
        model = pull.decode_reply(shard.source.select_model(pull.query, announced))
        self._known = self._known if is_temporary else (model, announced)
        return model

    def add_update(self, shard: HostedState, total: UpdateSum, update: ShardUpdate) -> None:
        """The update of a pass is for the set of the last pull."""
        features = self._known[1] if self._known and update.features else None
        shard.source.add_update(total, update.payload, features)
